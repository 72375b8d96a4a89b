# The loser notices that its insert missed, and keeps the money.
# expect billing.charge/race_freedom: not_proven
topics:
  checkouts: {fields: {event_id: string, order_id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      payments: {key: order_id, initial: absent}
    operations:
      charge:
        subscribe: checkouts
        steps:
          - {read: payments, key: input.order_id, as: payment}
          - {if: exists(payment), then: {return: already_paid}}
          - {call: psp, key: input.event_id}
          - {insert: payments, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: {return: already_paid}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
