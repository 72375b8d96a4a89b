# The key has the kind of the entry.
# expect books.refund/recoverability: proven
topics:
  captures: {fields: {payment_id: string, account_id: string, amount: int}, identity: payment_id}
  refunds: {fields: {payment_id: string, account_id: string, amount: int}, identity: payment_id}
services:
  books:
    tables:
      ledger: {key: [payment_id, entry], columns: {kind: [credit, debit], amount: int}, initial: absent}
      accounts: {key: account_id, columns: {balance: int}, initial: present}
    operations:
      capture:
        subscribe: captures
        steps:
          - transaction:
              - {insert: ledger, key: [input.payment_id, credit], values: {kind: credit, amount: input.amount}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.account_id, set: {balance: row.balance + input.amount}}}
      refund:
        subscribe: refunds
        steps:
          - transaction:
              - {insert: ledger, key: [input.payment_id, debit], values: {kind: debit, amount: input.amount}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.account_id, set: {balance: row.balance - input.amount}}}
runtime: {operations: {books.capture: {delivery: at_least_once}, books.refund: {delivery: at_least_once}}}
