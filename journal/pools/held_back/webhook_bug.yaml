topics:
  hooks: {fields: {event_id: string, payment_id: string, kind: [authorized, captured, refunded], amount: int}, identity: event_id}
  settled: {fields: {event_id: string}, identity: event_id}
externals:
  erp: {idempotency: none, once_per: step}
services:
  hooks:
    tables:
      inbox: {key: event_id, columns: {is_done: bool}, initial: absent, bookkeeping: true}
      payments: {key: payment_id, columns: {status: [new, authorized, captured, refunded], total: int}, initial: present}
    operations:
      handle:
        subscribe: hooks
        steps:
          - {insert: inbox, key: input.event_id, values: {is_done: false}, on_conflict: ignore}
          - {read: inbox, key: input.event_id, as: entry}
          - {if: entry.is_done, then: {return: ok}}
          - {read: payments, key: input.payment_id, as: payment}
          - if: input.kind == captured and payment.status != refunded
            then:
              - {call: erp, values: {amount: input.amount}}
              - {update: payments, key: input.payment_id, set: {status: captured, total: payment.total + input.amount}}
          - if: input.kind == refunded
            then: {update: payments, key: input.payment_id, set: {status: refunded}}
          - transaction:
              - {update: inbox, key: input.event_id, set: {is_done: true}}
              - {publish: settled, outbox: events, values: {event_id: input.event_id}}
runtime:
  operations:
    hooks.handle: {delivery: at_least_once, routing: round_robin}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
