# The identifiers of the two topics are of different namespaces.
# expect ledger.on_refunded/recoverability: proven
topics:
  paid: {fields: {payment_id: {namespace: payments, type: unique}, account_id: string}, identity: payment_id}
  refunded: {fields: {payment_id: {namespace: refunds, type: unique}, account_id: string}, identity: payment_id}
services:
  ledger:
    tables:
      inbox: {key: id, initial: absent, bookkeeping: true}
      totals: {key: account_id, columns: {payment_count: int, refund_count: int}, initial: present}
    operations:
      on_paid:
        subscribe: paid
        steps:
          - transaction:
              - {insert: inbox, key: input.payment_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then: {update: totals, key: input.account_id, set: {payment_count: row.payment_count + 1}}
      on_refunded:
        subscribe: refunded
        steps:
          - transaction:
              - {insert: inbox, key: input.payment_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then: {update: totals, key: input.account_id, set: {refund_count: row.refund_count + 1}}
runtime:
  operations:
    ledger.on_paid: {delivery: at_least_once, routing: round_robin}
    ledger.on_refunded: {delivery: at_least_once, routing: round_robin}
