# The broker can drop a cancellation. The order's row comes from a peer.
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
        steps: {update: orders, key: input.order_id, set: {status: cancelled}}
runtime:
  operations:
    shop.cancel: {delivery: at_most_once, early_inputs: excluded}
