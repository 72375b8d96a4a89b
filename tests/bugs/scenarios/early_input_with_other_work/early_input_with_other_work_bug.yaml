# The cancellation overtakes its order. The order is refunded, and its booking stays open.
# expect dispatch.on_cancelled/recoverability: not_proven
# expected failure: Any other step of a handler hides its early input, such as a refund beside the cancellation
topics:
  placed: {fields: {order_id: string}, identity: order_id}
  cancelled: {fields: {order_id: string}, identity: order_id}
externals:
  refunds: {idempotency: by_key}
services:
  dispatch:
    tables:
      bookings: {key: order_id, columns: {status: [open, cancelled]}, initial: absent}
    operations:
      on_placed:
        subscribe: placed
        steps: {insert: bookings, key: input.order_id, values: {status: open}, on_conflict: ignore}
      on_cancelled:
        subscribe: cancelled
        steps:
          - {update: bookings, key: input.order_id, where: row.status == open, set: {status: cancelled}}
          - {call: refunds, key: input.order_id}
runtime:
  operations:
    dispatch.on_placed: {delivery: at_least_once, early_inputs: possible}
    dispatch.on_cancelled: {delivery: at_least_once, early_inputs: possible}
