# The poller selects two values by `in`.
# expect billing.book/recoverability: proven
topics:
  results:
    fields:
      order_id: string
      status: [paid, void]
    identity: order_id
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders:
        key: order_id
        columns:
          status: [new, paid, void]
          is_sent: bool
        initial: present
    operations:
      relay:
        poll: {table: orders, where: 'row.status in (paid, void) and not row.is_sent'}
        steps:
        - publish: results
          values: {order_id: input.order_id, status: input.status}
        - update: orders
          key: input.order_id
          set: {is_sent: true}
  billing:
    operations:
      book:
        subscribe: results
        steps:
        - if: input.status == paid
          then:
          - {call: carrier, key: input.order_id}
runtime:
  operations:
    shop.relay: {routing: round_robin}
    billing.book: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
