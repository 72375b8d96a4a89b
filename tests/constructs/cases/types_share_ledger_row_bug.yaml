# expect books.refund/recoverability: not_proven
# The refund takes the ledger row of its capture for its own.
topics:
  payments:
    fields: {payment_id: string, account_id: string, amount: int}
    identity: [payment_id, message]
    messages: {captured: {}, refunded: {}}
services:
  books:
    tables:
      ledger: {key: payment_id, columns: {kind: [credit, debit], amount: int}, initial: absent}
      accounts: {key: account_id, columns: {balance: int}, initial: present}
    operations:
      capture:
        subscribe: {topic: payments, messages: captured}
        steps:
          - transaction:
              - {insert: ledger, key: input.payment_id, values: {kind: credit, amount: input.amount}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.account_id, set: {balance: row.balance + input.amount}}}
      refund:
        subscribe: {topic: payments, messages: refunded}
        steps:
          - transaction:
              - {insert: ledger, key: input.payment_id, values: {kind: debit, amount: input.amount}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.account_id, set: {balance: row.balance - input.amount}}}
runtime:
  operations:
    books.capture: {delivery: at_least_once}
    books.refund: {delivery: at_least_once}
