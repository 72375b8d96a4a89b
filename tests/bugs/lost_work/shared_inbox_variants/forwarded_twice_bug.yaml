# The message comes back through another service with its identifier, and finds its inbox row.
# expect shop.ship/recoverability: not_proven
topics:
  placed: {fields: {event_id: string}, identity: event_id}
  to_pay: {fields: {event_id: string}, identity: event_id}
  paid: {fields: {event_id: string}, identity: event_id}
services:
  billing:
    operations:
      pay:
        subscribe: to_pay
        steps: {publish: paid, values: {event_id: input.event_id}}
  shop:
    tables:
      inbox: {key: event_id, initial: absent, bookkeeping: true}
      shipments: {key: event_id, initial: absent}
    operations:
      place:
        subscribe: placed
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: to_pay, outbox: events, values: {event_id: input.event_id}}}
      ship:
        subscribe: paid
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: shipments, key: input.event_id}}
runtime:
  operations:
    billing.pay: {delivery: at_least_once, early_inputs: excluded}
    shop.place: {delivery: at_least_once, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
