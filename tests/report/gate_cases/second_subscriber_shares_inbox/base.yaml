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
runtime:
  operations:
    shop.invoice: {delivery: at_least_once}
