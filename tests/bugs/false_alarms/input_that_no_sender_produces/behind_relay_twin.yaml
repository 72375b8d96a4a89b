# A crash loses the review of a negative amount, which the publisher before a relay never sends.
# The labels are model-labelled.
# expect ledger.book/recoverability: not_disproven
topics:
  accepted: {fields: {payment_id: string, amount: int}, identity: payment_id}
  payments: {fields: {payment_id: string, amount: int}, identity: payment_id}
services:
  payments:
    operations:
      pay:
        request: {fields: {payment_id: string, amount: int}, identity: payment_id}
        steps:
          - {if: input.amount <= 0, then: {return: invalid, rejected: true}}
          - {publish: accepted, values: {payment_id: input.payment_id, amount: input.amount}}
  relay:
    operations:
      forward:
        subscribe: accepted
        steps: {publish: payments, values: {payment_id: input.payment_id, amount: input.amount}}
  ledger:
    tables:
      entries: {key: payment_id, columns: {amount: int}, initial: absent}
      reviews: {key: payment_id, columns: {count: int}, initial: present}
    operations:
      book:
        subscribe: payments
        steps:
          - {insert: entries, key: input.payment_id, values: {amount: input.amount}, on_conflict: ignore, as: is_new}
          - if: is_new and input.amount < 0
            then: {update: reviews, key: input.payment_id, set: {count: row.count + 1}}
runtime:
  operations:
    ledger.book: {delivery: at_least_once, routing: round_robin}
