# One handler deduplicates payments and refunds by the order.
# expect shop.book/recoverability: not_proven
topics:
  events: {fields: {event_id: string, order_id: string, kind: [paid, refunded]}, identity: event_id}
services:
  shop:
    tables:
      inbox: {key: order_id, initial: absent, bookkeeping: true}
      invoices: {key: order_id, initial: absent}
      credit_notes: {key: order_id, initial: absent}
    operations:
      book:
        subscribe: events
        steps:
          - transaction:
              - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - if: input.kind == paid
                then: {insert: invoices, key: input.order_id}
                else: {insert: credit_notes, key: input.order_id}
runtime:
  operations:
    shop.book: {delivery: at_least_once, early_inputs: excluded}
