# Only the sixth delivery for an order sends the reminder, which no list within the bounds has.
# expect sale/invariants: unknown
topics:
  scans: {fields: {order_id: string}, identity: order_id}
  reminders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: charged, invariant: row.charged <= 1, covers: psp}
services:
  orders:
    tables:
      orders: {key: order_id, columns: {stage: [a, b, c, d, e, f]}, initial: {stage: a}}
    operations:
      advance:
        subscribe: scans
        steps:
          - transaction:
              - {read: orders, key: input.order_id, for_update: true, as: order}
              - if: order.stage == a
                then: {publish: reminders, outbox: events, values: {order_id: input.order_id}}
              - if: order.stage == f
                then: {publish: reminders, outbox: events, values: {order_id: input.order_id}}
              - {update: orders, key: input.order_id, where: row.stage == e, set: {stage: f}}
              - {update: orders, key: input.order_id, where: row.stage == d, set: {stage: e}}
              - {update: orders, key: input.order_id, where: row.stage == c, set: {stage: d}}
              - {update: orders, key: input.order_id, where: row.stage == b, set: {stage: c}}
              - {update: orders, key: input.order_id, where: row.stage == a, set: {stage: b}}
  billing:
    operations:
      charge:
        subscribe: reminders
        steps: {call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}
runtime:
  operations:
    orders.advance: {delivery: at_least_once}
