# With `handoff` declared, this is proven. The other model lacks only that fact.
# expect billing.on_event/idempotency: disproven
# expected failure: Deleting a runtime fact turns proven into disproven
topics:
  order_events:
    fields: {event_id: string, order_id: string, kind: [confirmed, cancelled, reopened]}
    identity: event_id
services:
  billing:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, cancelled]}, initial: {status: [new, cancelled]}}
    operations:
      on_event:
        subscribe: order_events
        steps:
          - {read: orders, key: input.order_id, as: order}
          - if: input.kind == confirmed
            then: {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
          - if: input.kind == cancelled and order.status == paid
            then: {update: orders, key: input.order_id, set: {status: cancelled}}
          - if: input.kind == reopened
            then: {update: orders, key: input.order_id, where: row.status == cancelled, set: {status: new}}
runtime:
  operations:
    billing.on_event: {delivery: at_least_once, routing: {key: order_id}, pool: workers}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
