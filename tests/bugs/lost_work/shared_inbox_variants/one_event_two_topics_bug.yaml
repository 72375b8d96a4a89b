# A publisher sends one event identifier to two topics, whose subscribers share an inbox.
# expect shop.ship/recoverability: not_proven
topics:
  to_invoice: {fields: {event_id: string}, identity: event_id}
  to_ship: {fields: {event_id: string}, identity: event_id}
services:
  front:
    operations:
      place:
        request: {fields: {request_id: string}, identity: request_id}
        steps:
          - {publish: to_invoice, values: {event_id: input.request_id}}
          - {publish: to_ship, values: {event_id: input.request_id}}
  shop:
    tables:
      inbox: {key: event_id, initial: absent, bookkeeping: true}
      invoices: {key: event_id, initial: absent}
      shipments: {key: event_id, initial: absent}
    operations:
      invoice:
        subscribe: to_invoice
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: invoices, key: input.event_id}}
      ship:
        subscribe: to_ship
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: shipments, key: input.event_id}}
runtime:
  operations:
    shop.invoice: {delivery: at_least_once, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
