# An early cancellation leaves a tombstone, in a table that a poller also writes.
# expect shop.cancel/recoverability: proven
topics:
  cancellations: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [open, booked, cancelled]}, initial: absent}
    operations:
      create:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: orders, key: input.order_id, values: {status: open}, on_conflict: ignore}
      book:
        poll: {table: orders, where: row.status == open}
        steps:
          - {call: carrier, key: input.order_id}
          - {update: orders, key: input.order_id, where: row.status == open, set: {status: booked}}
      cancel:
        subscribe: cancellations
        steps: {insert: orders, key: input.order_id, values: {status: cancelled}, on_conflict: update}
runtime:
  operations:
    shop.cancel: {delivery: at_least_once, early_inputs: possible}
