# The callee confirms the amount, and each redelivery credits it again.
# expect ledger.credit/idempotency: not_proven
# expected failure: A number that a call returns never equals a number, so every step behind "the price is unchanged" is proven unchecked
topics:
  payments: {fields: {payment_id: string, amount: int}, identity: payment_id}
services:
  bank:
    operations:
      confirm:
        request: {fields: {payment_id: string, amount: int}, identity: payment_id}
        steps: {return: ok, values: {amount: input.amount}}
  ledger:
    tables:
      receipts: {key: payment_id, columns: {amount: int}, initial: absent}
      totals: {key: name, columns: {count: int}, initial: present}
    operations:
      credit:
        subscribe: payments
        steps:
          - {call: bank.confirm, values: {payment_id: input.payment_id, amount: input.amount}, as: confirmed}
          - {insert: receipts, key: input.payment_id, values: {amount: confirmed.amount}, on_conflict: ignore}
          - {read: receipts, key: input.payment_id, as: receipt}
          - {if: receipt.amount == input.amount, then: {update: totals, key: paid, set: {count: row.count + 1}}}
runtime:
  operations:
    ledger.credit: {delivery: at_least_once}
