# expect wallet.credit/race_freedom: disproven
# The history records the balance, and another workflow changes it before the write.
services:
  wallet:
    tables:
      accounts: {key: account_id, columns: {balance: int}, initial: present}
    operations:
      credit:
        request: {fields: {credit_id: string, account_id: string, amount: int}, identity: credit_id}
        durable: true
        steps:
          - {read: accounts, key: input.account_id, as: account}
          - {update: accounts, key: input.account_id, set: {balance: account.balance + input.amount}}
runtime:
  operations:
    wallet.credit: {routing: round_robin, restarts: excluded}
