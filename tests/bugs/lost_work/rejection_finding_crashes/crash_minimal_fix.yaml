# The rejection rolls back.
# expect shop.reserve/recoverability: proven
topics:
  orders:
    fields: {order_id: string}
    identity: order_id
services:
  shop:
    tables:
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      reserve:
        request:
          fields: {order_id: string, amount: int}
          identity: order_id
        steps:
        - transaction:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - if: not is_new
            then:
            - {return: ok}
          - if: input.amount < 1
            then:
            - {return: invalid, rejected: true, rollback: true}
          - publish: orders
            values: {order_id: input.order_id}
            outbox: events
runtime:
  operations:
    shop.reserve: {routing: round_robin}
