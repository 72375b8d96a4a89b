# expect books.capture/idempotency: proven
# expect books.capture/recoverability: proven
# expect books.capture/race_freedom: proven
# expect books.refund/idempotency: proven
# expect books.refund/recoverability: proven
# expect books.refund/race_freedom: proven
# The key of the ledger has the type of the message.
topics:
  payments:
    fields: {payment_id: string, account_id: string, amount: int}
    identity: [payment_id, message]
    messages: {captured: {}, refunded: {}}
services:
  books:
    tables:
      ledger: {key: [payment_id, message], columns: {kind: [credit, debit], amount: int}, initial: absent}
      accounts: {key: account_id, columns: {balance: int}, initial: present}
    operations:
      capture:
        subscribe: {topic: payments, messages: captured}
        steps:
          - transaction:
              - {insert: ledger, key: [input.payment_id, input.message], values: {kind: credit, amount: input.amount}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.account_id, set: {balance: row.balance + input.amount}}}
      refund:
        subscribe: {topic: payments, messages: refunded}
        steps:
          - transaction:
              - {insert: ledger, key: [input.payment_id, input.message], values: {kind: debit, amount: input.amount}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.account_id, set: {balance: row.balance - input.amount}}}
runtime:
  operations:
    books.capture: {delivery: at_least_once}
    books.refund: {delivery: at_least_once}
