# Each top-up is credited, and only the first of an account is charged.
# expect shop.topup/recoverability: not_proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      accounts:
        key: account_id
        columns: {balance: int}
        initial: present
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      topup:
        request:
          fields: {request_id: string, account_id: string}
          identity: [request_id]
        steps:
        - call: psp
          key: input.account_id
          values: {amount: 10}
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then: {return: ok}
          - update: accounts
            key: input.account_id
            set: {balance: row.balance + 10}
