# The request names its deposit.
# expect deposits.accept/recoverability: proven
services:
  ledger:
    tables:
      balances: {key: account, columns: {total: int}, initial: present}
      inbox: {key: deposit_id, initial: absent, bookkeeping: true}
    operations:
      credit:
        request: {fields: {deposit_id: string, account: string, amount: int}, identity: deposit_id}
        steps:
          transaction:
            - {insert: inbox, key: input.deposit_id, on_conflict: ignore, as: is_new}
            - {if: is_new, then: {update: balances, key: input.account, set: {total: row.total + input.amount}}}
  deposits:
    operations:
      accept:
        request: {fields: {deposit_id: string, account: string, amount: int}, identity: deposit_id}
        steps: {call: ledger.credit, values: {deposit_id: input.deposit_id, account: input.account, amount: input.amount}}
