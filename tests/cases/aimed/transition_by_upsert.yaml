# An upsert moves a shipped order back to open.
# expect shop.open/invariants: disproven
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [open, shipped]}, initial: absent, transitions: {status: {open: [shipped]}}}
    operations:
      open:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: orders, key: input.order_id, values: {status: open}, on_conflict: update}
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, set: {status: shipped}}
