# The same with any amount, so the first counterexample can have one that is never sent.
# The labels are model-labelled.
# expect ledger.book/recoverability: disproven
topics:
  payments: {fields: {payment_id: string, amount: int}, identity: payment_id}
services:
  payments:
    operations:
      pay:
        request: {fields: {payment_id: string, amount: int}, identity: payment_id}
        steps:
          - {if: input.amount <= 0, then: {return: invalid, rejected: true}}
          - {publish: payments, values: {payment_id: input.payment_id, amount: input.amount}}
  ledger:
    tables:
      entries: {key: payment_id, columns: {amount: int}, initial: absent}
      reviews: {key: payment_id, columns: {count: int}, initial: present}
    operations:
      book:
        subscribe: payments
        steps:
          - {insert: entries, key: input.payment_id, values: {amount: input.amount}, on_conflict: ignore, as: is_new}
          - if: is_new
            then: {update: reviews, key: input.payment_id, set: {count: row.count + input.amount}}
runtime:
  operations:
    ledger.book: {delivery: at_least_once, routing: round_robin}
