# Two topics share an inbox whose key is the identifier of the event.
# expect shop.credit/recoverability: proven
topics:
  paid: {fields: {event_id: {namespace: messages}, order_id: string}, identity: event_id}
  refunded: {fields: {event_id: {namespace: messages}, order_id: string}, identity: event_id}
services:
  shop:
    tables:
      inbox: {key: event_id, initial: absent, bookkeeping: true}
      invoices: {key: event_id, initial: absent}
      credit_notes: {key: event_id, initial: absent}
    operations:
      invoice:
        subscribe: paid
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: invoices, key: input.event_id}}
      credit:
        subscribe: refunded
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: credit_notes, key: input.event_id}}
runtime:
  operations:
    shop.invoice: {delivery: at_least_once, early_inputs: excluded}
    shop.credit: {delivery: at_least_once, early_inputs: excluded}
