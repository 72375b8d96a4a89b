# A crash loses the review of a transfer to the same account, which the only publisher rejects.
# The labels are model-labelled.
# expect ledger.book/recoverability: not_disproven
topics:
  payments: {fields: {payment_id: string, source: string, target: string}, identity: payment_id}
services:
  payments:
    operations:
      pay:
        request: {fields: {payment_id: string, source: string, target: string}, identity: payment_id}
        steps:
          - {if: input.source == input.target, then: {return: invalid, rejected: true}}
          - {publish: payments, values: {payment_id: input.payment_id, source: input.source, target: input.target}}
  ledger:
    tables:
      entries: {key: payment_id, columns: {amount: int}, initial: absent}
      reviews: {key: payment_id, columns: {count: int}, initial: present}
    operations:
      book:
        subscribe: payments
        steps:
          - {insert: entries, key: input.payment_id, values: {amount: 1}, on_conflict: ignore, as: is_new}
          - if: is_new and input.source == input.target
            then: {update: reviews, key: input.payment_id, set: {count: row.count + 1}}
runtime:
  operations:
    ledger.book: {delivery: at_least_once, routing: round_robin}
