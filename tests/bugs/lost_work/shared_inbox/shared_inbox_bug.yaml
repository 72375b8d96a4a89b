# The second subscriber of each message finds the inbox row of the first.
# expect shop.ship/recoverability: not_proven
# expected failure: Two subscribers that share an inbox each lose half of the messages, and both are proven recoverable
topics:
  orders: {fields: {event_id: string, order_id: string}, identity: event_id}
services:
  shop:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      invoices: {key: event_id, initial: absent}
      shipments: {key: event_id, initial: absent}
    operations:
      invoice:
        subscribe: orders
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: invoices, key: input.event_id}}
      ship:
        subscribe: orders
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: shipments, key: input.event_id}}
runtime:
  operations:
    shop.invoice: {delivery: at_least_once}
    shop.ship: {delivery: at_least_once}
