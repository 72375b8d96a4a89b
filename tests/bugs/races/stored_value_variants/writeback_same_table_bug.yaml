# The pending balance is computed in the same row, and applied later.
# expect shop.interest/race_freedom: not_proven
services:
  shop:
    tables:
      accounts:
        key: account_id
        columns: {balance: int, pending: int, has_pending: bool}
        initial: present
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      interest:
        request:
          fields: {request_id: string, account_id: string}
          identity: request_id
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - update: accounts
              key: input.account_id
              set: {pending: row.balance + 1, has_pending: true}
      deposit:
        request:
          fields: {request_id: string, account_id: string, amount: int}
          identity: request_id
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - update: accounts
              key: input.account_id
              set: {balance: row.balance + input.amount}
      apply:
        request:
          fields: {account_id: string}
          identity: account_id
        steps:
        - update: accounts
          key: input.account_id
          where: row.has_pending
          set: {balance: row.pending, has_pending: false}
        requires: {idempotency: false}
runtime:
  operations:
    shop.interest: {routing: round_robin}
    shop.deposit: {routing: round_robin}
    shop.apply: {routing: round_robin}
