# A refund takes the ledger row of its capture for its own. Each key is read from a mapping table.
# expect books.refund/recoverability: not_proven
topics:
  captures:
    fields: {payment_id: string, account_id: string, amount: int}
    identity: payment_id
  refunds:
    fields: {payment_id: string, account_id: string, amount: int}
    identity: payment_id
services:
  books:
    tables:
      ledger:
        key: row_id
        columns:
          kind: [credit, debit]
          amount: int
        initial: absent
      accounts:
        key: row_id
        columns: {balance: int}
        initial: present
      entry_0:
        key: [payment_id]
        columns: {row_id: string}
        initial: present
        bookkeeping: true
      entry_3:
        key: [account_id]
        columns: {row_id: string}
        initial: present
        bookkeeping: true
    operations:
      capture:
        subscribe: captures
        steps:
        - transaction:
          - {read: entry_0, key: input.payment_id, as: entry_1}
          - insert: ledger
            key: entry_1.row_id
            values: {kind: credit, amount: input.amount}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - {read: entry_3, key: input.account_id, as: entry_4}
            - update: accounts
              key: entry_4.row_id
              set: {balance: row.balance + input.amount}
      refund:
        subscribe: refunds
        steps:
        - transaction:
          - {read: entry_0, key: input.payment_id, as: entry_2}
          - insert: ledger
            key: entry_2.row_id
            values: {kind: debit, amount: input.amount}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - {read: entry_3, key: input.account_id, as: entry_5}
            - update: accounts
              key: entry_5.row_id
              set: {balance: row.balance - input.amount}
runtime:
  operations:
    books.capture: {delivery: at_least_once}
    books.refund: {delivery: at_least_once}
