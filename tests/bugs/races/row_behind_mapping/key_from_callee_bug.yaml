# An old failure overwrites a success. A callee maps the provider's reference to the payment.
# expect shop.record/race_freedom: not_proven
topics:
  results: {fields: {event_id: string, reference: string, is_paid: bool}, identity: event_id}
services:
  directory:
    tables:
      references: {key: reference, columns: {payment_id: string}, initial: present}
    operations:
      find:
        request: {fields: {reference: string}, identity: reference}
        steps:
          - {read: references, key: input.reference, as: entry}
          - {return: ok, values: {payment_id: entry.payment_id}}
  shop:
    tables:
      payments: {key: payment_id, columns: {status: [new, paid, failed]}, initial: present}
      inbox: {key: event_id, initial: absent, bookkeeping: true}
    operations:
      record:
        subscribe: results
        steps:
          - {call: directory.find, values: {reference: input.reference}, bookkeeping: true, as: entry}
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
              - {if: not is_first, then: {return: ok}}
              - if: input.is_paid
                then: {update: payments, key: entry.payment_id, set: {status: paid}}
                else: {update: payments, key: entry.payment_id, set: {status: failed}}
runtime:
  operations:
    shop.record: {delivery: at_least_once}
