# Charged, cancelled, reopened, and the first message is redelivered: the order is charged twice.
# expect billing.on_event/idempotency: not_proven
# expected failure: A guard that the checked operation itself resets is not searched, so a double charge is proven idempotent
topics:
  order_events:
    fields: {event_id: string, order_id: string, kind: [confirmed, cancelled, reopened]}
    identity: event_id
  charges: {fields: {charge_id: string, order_id: string}, identity: charge_id}
services:
  billing:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, cancelled]}}
    operations:
      on_event:
        subscribe: order_events
        steps:
          - match: input.kind
            cases:
              confirmed:
                - transaction:
                    - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}, as: won}
                    - if: won
                      then: {publish: charges, outbox: events, values: {charge_id: fresh(), order_id: input.order_id}}
              cancelled: {update: orders, key: input.order_id, where: row.status == paid, set: {status: cancelled}}
              reopened: {update: orders, key: input.order_id, where: row.status == cancelled, set: {status: new}}
runtime:
  operations:
    billing.on_event: {delivery: at_least_once, routing: round_robin}
