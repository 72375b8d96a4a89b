# Two callees read the two sides of a transfer.
# expect report.send/race_freedom: not_proven
services:
  shop:
    tables:
      requests:
        key: [request_id]
        initial: absent
        bookkeeping: true
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
      savings:
        key: [account_id]
        columns: {balance: int}
        initial: present
    operations:
      move:
        request:
          fields:
            request_id: string
            account_id: string
            amount:
              int: {min: 1}
          identity: [request_id]
        steps:
        - transaction:
          - insert: requests
            on_conflict: ignore
            as: is_first
            key: [input.request_id]
          - if: is_first
            then:
            - update: accounts
              set: {balance: row.balance - input.amount}
              key: [input.account_id]
            - update: savings
              set: {balance: row.balance + input.amount}
              key: [input.account_id]
      get_accounts:
        request:
          fields: {request_id: string, account_id: string}
          identity: [request_id]
        steps:
        - read: accounts
          as: found
          key: [input.account_id]
        - return: ok
          values: {balance: found.balance}
      get_savings:
        request:
          fields: {request_id: string, account_id: string}
          identity: [request_id]
        steps:
        - read: savings
          as: found
          key: [input.account_id]
        - return: ok
          values: {balance: found.balance}
  report:
    tables:
      requests:
        key: [request_id]
        initial: absent
        bookkeeping: true
      statements:
        key: [request_id]
        columns: {checking: int, savings: int}
        initial: absent
    operations:
      send:
        request:
          fields: {request_id: string, account_id: string}
          identity: [request_id]
        steps:
        - call: shop.get_accounts
          as: first
          values: {request_id: input.request_id, account_id: input.account_id}
        - call: shop.get_savings
          as: second
          values: {request_id: input.request_id, account_id: input.account_id}
        - transaction:
          - insert: requests
            on_conflict: ignore
            as: is_first
            key: [input.request_id]
          - if: is_first
            then:
            - insert: statements
              values: {checking: first.balance, savings: second.balance}
              on_conflict: ignore
              key: [input.request_id]
runtime:
  operations:
    shop.move: {routing: round_robin}
    shop.get_accounts: {routing: round_robin}
    shop.get_savings: {routing: round_robin}
    report.send: {routing: round_robin}
