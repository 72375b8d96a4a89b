# The row is locked first.
# expect shop.debit/race_freedom: proven
services:
  shop:
    tables:
      accounts:
        key: account_id
        columns: {balance: int, is_suspended: bool}
        initial: present
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      top_up:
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
              set: {balance: row.balance + 1, is_suspended: false}
      debit:
        request:
          fields: {request_id: string, account_id: string}
          identity: request_id
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: not is_new
            then:
            - {return: ok}
          - {read: accounts, key: input.account_id, for_update: true}
          - update: accounts
            key: input.account_id
            where: row.balance > 0
            set: {balance: row.balance - 1}
            as: is_paid
          - if: not is_paid
            then:
            - update: accounts
              key: input.account_id
              set: {is_suspended: true}
runtime:
  operations:
    shop.top_up: {routing: round_robin}
    shop.debit: {routing: round_robin}
