# expect dispatch.on_cancelled/recoverability: proven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
  cancelled: {fields: {order_id: string}, identity: order_id}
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
        steps: {call: dispatch.cancel, values: {order_id: input.order_id}}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: bookings, key: input.order_id, where: row.status == open, set: {status: cancelled}}
runtime:
  operations:
    dispatch.on_placed: {delivery: at_least_once, early_inputs: possible}
    dispatch.on_cancelled: {delivery: at_least_once, early_inputs: excluded}
