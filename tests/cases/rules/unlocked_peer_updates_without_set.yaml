# A peer without the lock and the key fields matches the row, although it assigns nothing.
# expect bank.withdraw/serialization: not_proven
services:
  bank:
    tables:
      accounts: {key: id}
    operations:
      withdraw:
        request:
          fields: {id: string, account_id: string}
          identity: id
        steps:
        - lock: account
          lifetime: session
          steps:
          - {read: accounts, key: input.account_id}
          - {update: accounts, key: input.account_id}
        requires:
          serialization: {key: account_id}
      credit:
        request:
          fields: {id: string, payee_id: string}
          identity: id
        steps:
        - {update: accounts, key: input.payee_id}
