# A write that assigns nothing still matches its row, and a lock with a null key is no lock.
# expect bank.withdraw/serialization: not_proven
services:
  bank:
    tables:
      accounts: {key: account_id}
    operations:
      withdraw:
        request:
          fields: {request_id: string, account_id: string}
          identity: request_id
        steps:
        - lock: account
          key: ['null']
          lifetime: session
          steps:
          - lock: mutex
            lifetime: ttl
            steps:
            - transaction:
              - {read: accounts, key: input.account_id}
            - {update: accounts, key: input.account_id}
        requires:
          serialization: {}
