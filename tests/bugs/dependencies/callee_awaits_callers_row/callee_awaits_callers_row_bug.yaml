# The callee fails until the row is committed, and the row is committed only after the callee returns.
# expect shop.place/recoverability: not_proven
# expected failure: A callee waits for the row that its caller commits only after the call, and both are proven recoverable
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, initial: absent}
    operations:
      place:
        subscribe: orders
        steps:
          - transaction:
              - {insert: orders, key: input.order_id, on_conflict: ignore}
              - {call: shop.book, values: {order_id: input.order_id}}
      book:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: not exists(order), then: {fail: not_found}}
          - {call: carrier, key: input.order_id}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
