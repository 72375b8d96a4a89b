# After a timeout, the handler returns without an inbox row.
# expect shop.book/recoverability: proven
topics:
  paid:
    fields: {order_id: string}
    identity: [order_id]
  retries:
    fields: {order_id: string}
    identity: [order_id]
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      seen:
        key: [order_id]
        initial: absent
        bookkeeping: true
    operations:
      book:
        subscribe: paid
        steps:
        - read: seen
          as: found
          key: [input.order_id]
        - if: exists(found)
          then:
          - {return: ok}
        - call: carrier
          key: input.order_id
          reconciles: true
          on_timeout:
          - publish: retries
            values: {order_id: input.order_id}
          - {return: ok}
        - insert: seen
          on_conflict: ignore
          key: [input.order_id]
      retry:
        subscribe: retries
        steps:
        - read: seen
          as: found
          key: [input.order_id]
        - if: exists(found)
          then:
          - {return: ok}
        - {call: carrier, key: input.order_id}
        - insert: seen
          on_conflict: ignore
          key: [input.order_id]
runtime:
  operations:
    shop.book: {routing: round_robin, delivery: at_least_once}
    shop.retry: {routing: round_robin, delivery: at_least_once}
