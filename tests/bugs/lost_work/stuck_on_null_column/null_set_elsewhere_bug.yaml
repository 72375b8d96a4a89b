# Only an unrelated request sets the column, so an order without a discount blocks the topic.
# expect shop.bill/recoverability: not_proven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {total: int, discount: {optional: int}}, initial: present}
    operations:
      discount:
        request: {fields: {order_id: string, discount: int}, identity: order_id}
        steps: {update: orders, key: input.order_id, set: {discount: input.discount}}
      bill:
        subscribe: orders
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {call: psp, key: input.order_id, values: {amount: order.total - order.discount}}
runtime:
  operations:
    shop.bill: {delivery: at_least_once, early_inputs: excluded}
