# The retry skips the debit, and computes the receipt from the balance after it.
# expect shop.debit/recoverability: not_proven
externals:
  statements: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      accounts: {key: account_id, columns: {balance: int}, initial: present}
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      debit:
        request: {fields: {request_id: string, account_id: string, amount: int}, identity: request_id}
        steps:
          - transaction:
              - {read: accounts, key: input.account_id, for_update: true, as: account}
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.account_id, set: {balance: row.balance - input.amount}}}
          - {call: statements, key: input.request_id, values: {balance: account.balance - input.amount}}
