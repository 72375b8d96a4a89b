# The handler logs a database error, and acknowledges.
# expect shop.cancel/recoverability: not_proven
topics:
  cancellations: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [open, cancelled]}, initial: absent}
    operations:
      create:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: orders, key: input.order_id, values: {status: open}, on_conflict: ignore}
      cancel:
        subscribe: cancellations
        steps: {update: orders, key: input.order_id, set: {status: cancelled}, on_error: {return: ok}}
runtime:
  operations:
    shop.cancel: {delivery: at_least_once, early_inputs: excluded}
