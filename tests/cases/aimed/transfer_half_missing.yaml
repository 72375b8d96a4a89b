# The debit commits, and after a crash the retry finds the account closed and skips the credit.
# expect bank.transfer/recoverability: disproven
services:
  bank:
    tables:
      accounts: {key: account_id, columns: {is_open: bool}, initial: present}
      debits: {key: transfer_id, initial: absent}
      credits: {key: transfer_id, initial: absent}
    operations:
      close:
        request: {fields: {account_id: string}, identity: account_id}
        steps:
          - {lock: account, key: input.account_id, lifetime: session, steps: {update: accounts, key: input.account_id, set: {is_open: false}}}
      transfer:
        request: {fields: {transfer_id: string, account_id: string}, identity: transfer_id}
        steps:
          - lock: account
            key: input.account_id
            lifetime: session
            steps:
              - {read: accounts, key: input.account_id, as: account}
              - {if: not account.is_open, then: {return: closed}}
              - {insert: debits, key: input.transfer_id, on_conflict: ignore}
              - {insert: credits, key: input.transfer_id, on_conflict: ignore}
