# The callee's null is stored, and another operation uses the column as its provider key.
# expect shop.pay/idempotency: not_proven
externals:
  psp: {idempotency: by_key}
services:
  ids:
    operations:
      get:
        request: {fields: {order_id: string, is_guest: bool}, identity: order_id}
        steps:
          - {if: input.is_guest, then: {return: ok, values: {token: null}}}
          - {return: ok, values: {token: input.order_id}}
  shop:
    tables:
      orders: {key: order_id, columns: {token: string}, initial: absent}
    operations:
      create:
        request: {fields: {order_id: string, is_guest: bool}, identity: order_id}
        steps:
          - {call: ids.get, values: {order_id: input.order_id, is_guest: input.is_guest}, as: reply}
          - {insert: orders, key: input.order_id, values: {token: reply.token}, on_conflict: ignore}
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: exists(order), then: {call: psp, key: order.token}}
