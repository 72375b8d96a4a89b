# With one account as source and target, the credit overwrites the debit.
# expect bank.transfer/race_freedom: not_proven
services:
  bank:
    tables:
      accounts: {key: account_id, columns: {balance: int}, initial: present, invariant: row.balance >= 0}
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      transfer:
        request: {fields: {request_id: string, source: string, target: string, amount: {int: {min: 1}}}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {read: accounts, key: input.source, for_update: true, as: payer}
              - {read: accounts, key: input.target, for_update: true, as: payee}
              - {if: payer.balance < input.amount, then: {return: insufficient}}
              - {update: accounts, key: input.source, set: {balance: payer.balance - input.amount}}
              - {update: accounts, key: input.target, set: {balance: payee.balance + input.amount}}
