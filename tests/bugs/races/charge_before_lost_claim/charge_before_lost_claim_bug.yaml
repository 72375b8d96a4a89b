# Two messages for one order both find no payment, and both charge. The unique key stops only the second row.
# expect billing.charge/race_freedom: not_proven
# expected failure: Check, charge, then claim: two concurrent deliveries for one order both charge, and everything is proven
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
          - {insert: payments, key: input.order_id}
runtime:
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
