# The `optional` column passes through a binding that two branches define.
# expect shop.bill/recoverability: not_proven
topics:
  orders: {fields: {order_id: string, is_member: bool}, identity: order_id}
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {total: int, discount: {optional: int}}, initial: present}
    operations:
      bill:
        subscribe: orders
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: input.is_member, then: {let: {reduction: order.discount}}, else: {let: {reduction: 0}}}
          - {call: psp, key: input.order_id, values: {amount: order.total - reduction}}
runtime:
  operations:
    shop.bill: {delivery: at_least_once, early_inputs: excluded}
