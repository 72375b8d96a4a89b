# Billing asks for the order, which the shop stores only after billing has answered.
# expect shop.place/recoverability: not_proven
# expected failure: A callee waits for the row that its caller commits only after the call, and both are proven recoverable
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, initial: absent}
    operations:
      place:
        subscribe: orders
        steps:
          - {call: billing.charge, values: {order_id: input.order_id}}
          - {insert: orders, key: input.order_id, on_conflict: ignore}
      get:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: not exists(order), then: {fail: not_found}}
  billing:
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: shop.get, values: {order_id: input.order_id}}
          - {call: psp, key: input.order_id}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
