# An error after an ambiguous commit queues the credit again.
# expect ledger/invariants: disproven
topics:
  credits: {fields: {payment_id: string, account_id: string}, identity: payment_id}
flows:
  ledger: {key: payment_id, counters: [credited], invariant: row.credited <= 1}
services:
  wallets:
    tables:
      inbox: {key: payment_id, initial: absent, bookkeeping: true}
      second_inbox: {key: payment_id, initial: absent, bookkeeping: true}
      accounts: {key: account_id, columns: {balance: int}, initial: present}
    operations:
      credit:
        request: {fields: {payment_id: string, account_id: string}, identity: payment_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.payment_id, on_conflict: ignore, as: first}
              - {if: first, then: [{update: accounts, key: input.account_id, set: {balance: row.balance + 1}, counts: {ledger.credited: input.payment_id}}]}
            on_error: [{publish: credits, values: {payment_id: input.payment_id, account_id: input.account_id}}]
      credit_later:
        subscribe: credits
        steps:
          - transaction:
              - {insert: second_inbox, key: input.payment_id, on_conflict: ignore, as: first}
              - {if: first, then: [{update: accounts, key: input.account_id, set: {balance: row.balance + 1}, counts: {ledger.credited: input.payment_id}}]}
runtime:
  operations:
    wallets.credit_later: {delivery: at_least_once}
