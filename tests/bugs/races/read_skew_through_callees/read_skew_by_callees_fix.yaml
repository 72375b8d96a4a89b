# One callee reads both sides in one snapshot.
# expect report.send/race_freedom: proven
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
      get_both:
        request:
          fields: {request_id: string, account_id: string}
          identity: [request_id]
        steps:
        - transaction:
          - read: accounts
            as: found
            key: [input.account_id]
          - read: savings
            as: saved
            key: [input.account_id]
          isolation: snapshot
        - return: ok
          values: {checking: found.balance, savings: saved.balance}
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
        - call: shop.get_both
          as: result
          values: {request_id: input.request_id, account_id: input.account_id}
        - transaction:
          - insert: requests
            on_conflict: ignore
            as: is_first
            key: [input.request_id]
          - if: is_first
            then:
            - insert: statements
              values: {checking: result.checking, savings: result.savings}
              on_conflict: ignore
              key: [input.request_id]
runtime:
  operations:
    shop.move: {routing: round_robin}
    shop.get_both: {routing: round_robin}
    report.send: {routing: round_robin}
