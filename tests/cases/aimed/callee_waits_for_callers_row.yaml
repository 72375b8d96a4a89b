# The callee fails until a row exists that its caller commits only after the reply.
# expect shop.create/recoverability: not_proven
services:
  shop:
    tables:
      orders: {key: order_id, initial: absent}
    operations:
      create:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: billing.open, values: {order_id: input.order_id}}
          - {insert: orders, key: input.order_id, on_conflict: ignore}
      require:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: not exists(order), then: {fail: not_found}}
  billing:
    tables:
      accounts: {key: order_id}
    operations:
      open:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: shop.require, values: {order_id: input.order_id}}
          - {insert: accounts, key: input.order_id, on_conflict: ignore}
