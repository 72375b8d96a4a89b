# The callee fails until a subscriber has copied the order, whose outbox message commits only after the callee returns.
# expect shop.place/recoverability: not_proven
topics:
  placed:
    fields: {order_id: string}
    identity: [order_id]
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders:
        key: [order_id]
        initial: absent
    operations:
      place:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - {insert: orders, key: input.order_id, on_conflict: ignore}
          - publish: placed
            outbox: events
            values: {order_id: input.order_id}
          - call: shipping.book
            values: {order_id: input.order_id}
  shipping:
    tables:
      orders:
        key: [order_id]
        initial: absent
    operations:
      copy:
        subscribe: placed
        steps:
        - {insert: orders, key: input.order_id, on_conflict: ignore}
      book:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - {read: orders, key: input.order_id, as: order}
        - if: not exists(order)
          then: {fail: unknown_order}
        - {call: carrier, key: input.order_id}
runtime:
  operations:
    shop.place: {routing: round_robin}
    shipping.copy: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shipping.book: {routing: round_robin}
