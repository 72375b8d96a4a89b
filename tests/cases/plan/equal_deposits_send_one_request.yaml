# Two deposits of one amount send one request, and the ledger credits only the first.
# expect deposits.accept/recoverability: unknown
services:
  ledger:
    tables:
      balances: {key: account, columns: {total: int}, initial: present}
      inbox: {key: [account, amount], initial: absent, bookkeeping: true}
    operations:
      credit:
        request: {fields: {account: string, amount: int}, identity: [account, amount]}
        steps:
          transaction:
            - {insert: inbox, key: [input.account, input.amount], on_conflict: ignore, as: is_new}
            - {if: is_new, then: {update: balances, key: input.account, set: {total: row.total + input.amount}}}
  deposits:
    operations:
      accept:
        request: {fields: {deposit_id: string, account: string, amount: int}, identity: deposit_id}
        steps: {call: ledger.credit, values: {account: input.account, amount: input.amount}}
