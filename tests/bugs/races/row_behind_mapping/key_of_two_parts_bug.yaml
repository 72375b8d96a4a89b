# An old failure overwrites a success. The mapping has a key of two parts, and a query uses the payment's own key.
# expect shop.record/race_freedom: not_proven
topics:
  results: {fields: {event_id: string, provider: string, reference: string, is_paid: bool}, identity: event_id}
services:
  shop:
    tables:
      references: {key: [provider, reference], columns: {payment_id: string}, initial: present}
      payments: {key: payment_id, columns: {status: [new, paid, failed]}, initial: present}
      inbox: {key: event_id, initial: absent, bookkeeping: true}
    operations:
      get:
        request: {fields: {payment_id: string}, identity: payment_id}
        steps: {read: payments, key: input.payment_id, as: payment}
      record:
        subscribe: results
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
              - {if: not is_first, then: {return: ok}}
              - {read: references, key: [input.provider, input.reference], as: entry}
              - if: input.is_paid
                then: {update: payments, key: entry.payment_id, set: {status: paid}}
                else: {update: payments, key: entry.payment_id, set: {status: failed}}
runtime:
  operations:
    shop.record: {delivery: at_least_once}
