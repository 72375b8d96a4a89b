# Two messages for one order both pass the check before either records its payment.
# expect billing.charge/race_freedom: not_proven
# expected failure: A lock that is released between the charge and its record turns a disproven race into a proof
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
          - lock: order
            key: input.order_id
            lifetime: session
            steps:
              - {read: payments, key: input.order_id, as: payment}
              - {if: exists(payment), then: {return: already_paid}}
              - {call: psp, key: input.event_id}
          - lock: order
            key: input.order_id
            lifetime: session
            steps: {insert: payments, key: input.order_id, on_conflict: ignore}
runtime:
  services:
    billing: {connection_loss: excluded}
  operations:
    billing.charge: {delivery: at_least_once, routing: round_robin}
