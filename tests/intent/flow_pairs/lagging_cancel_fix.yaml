# Shipping must not follow a cancellation; the bug reads a replica.
# expect order/invariants: proven
topics:
  ship_commands: {fields: {order_id: string}, identity: order_id}
flows:
  order: {key: order_id, counters: [cancelled, released], before: {released: row.cancelled == 0}}
services:
  orders:
    tables:
      orders: {key: order_id, columns: {status: [open, cancelled]}, initial: {status: [open]}}
    operations:
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{update: orders, key: input.order_id, where: row.status == open, set: {status: cancelled}, counts: {order.cancelled: input.order_id}}]
      release:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {read: orders, key: input.order_id, as: current, for_update: true}
              - {if: current.status == open, then: [{publish: ship_commands, outbox: events, values: {order_id: input.order_id}, counts: {order.released: input.order_id}}]}

