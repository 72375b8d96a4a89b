# The inbox row follows the work, so after a crash only the status guards it, and that is reset.
# expect billing.on_event/idempotency: not_proven
topics:
  events: {fields: {event_id: string, kind: [confirmed, cancelled, reopened]}, identity: event_id}
services:
  billing:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      orders: {key: order_id, columns: {status: [new, paid, cancelled], total: int}, initial: {status: new}}
    operations:
      on_event:
        subscribe: events
        steps:
          - {read: inbox, key: input.event_id, as: seen}
          - {if: exists(seen), then: {return: ok}}
          - match: input.kind
            cases:
              confirmed: {update: orders, key: main, where: row.status == new, set: {status: paid, total: row.total + 1}}
              cancelled: {update: orders, key: main, where: row.status == paid, set: {status: cancelled}}
              reopened: {update: orders, key: main, where: row.status == cancelled, set: {status: new}}
          - {insert: inbox, key: input.event_id, on_conflict: ignore}
runtime:
  operations:
    billing.on_event: {delivery: at_least_once, routing: single_member, pool: workers}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
