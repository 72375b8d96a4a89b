# expect exit: 3
runtime:
  operations:
    bank.withdraw: {routing: round_robin}
services:
  bank:
    operations:
      withdraw:
        request:
          fields:
            account_id: string
            amount: int
            request_id: string
            zmode: {optional: string}
          identity: request_id
        requires:
          serialization: {key: account_id}
        steps:
        - if: input.zmode == 'legacy'
          then:
          - insert: accounts
            key: [input.zmode]
            on_conflict: update
            values: {zc: fresh()}
          - {return: ok}
        - {as: b535, key: input.account_id, read: accounts}
        - key: input.account_id
          lifetime: session
          lock: account
          steps:
          - {as: account, key: input.account_id, read: accounts}
          - key: input.account_id
            set: {balance: account.balance - input.amount}
            update: accounts
    tables:
      accounts:
        columns:
          balance: int
          zc: {optional: string}
        initial: present
        key: account_id
