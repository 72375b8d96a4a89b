# Two subscribers share an unmarked inbox, and count each message before the test.
# expect shop.ship/recoverability: not_proven
topics:
  orders: {fields: {event_id: string}, identity: event_id}
services:
  shop:
    tables:
      inbox: {key: event_id, initial: absent}
      seen: {key: [handler, event_id], initial: absent}
      invoices: {key: event_id, initial: absent}
      shipments: {key: event_id, initial: absent}
    operations:
      invoice:
        subscribe: orders
        steps:
          - transaction:
              - {insert: seen, key: [invoice, input.event_id], on_conflict: ignore}
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: invoices, key: input.event_id}}
      ship:
        subscribe: orders
        steps:
          - transaction:
              - {insert: seen, key: [ship, input.event_id], on_conflict: ignore}
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: shipments, key: input.event_id}}
runtime:
  operations:
    shop.invoice: {delivery: at_least_once, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
