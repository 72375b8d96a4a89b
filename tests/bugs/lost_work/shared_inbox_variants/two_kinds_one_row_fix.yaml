# The kind is part of the key.
# expect shop.book/recoverability: proven
topics:
  events: {fields: {event_id: {namespace: messages}, order_id: string, kind: [paid, refunded]}, identity: event_id}
services:
  shop:
    tables:
      inbox: {key: [order_id, kind], initial: absent, bookkeeping: true}
      invoices: {key: order_id, initial: absent}
      credit_notes: {key: order_id, initial: absent}
    operations:
      book:
        subscribe: events
        steps:
          - transaction:
              - {insert: inbox, key: [input.order_id, input.kind], on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - if: input.kind == paid
                then: {insert: invoices, key: input.order_id}
                else: {insert: credit_notes, key: input.order_id}
runtime:
  operations:
    shop.book: {delivery: at_least_once, early_inputs: excluded}
