# The inbox key is the account to which each request adds.
# expect shop.post/recoverability: not_proven
services:
  shop:
    tables:
      accounts:
        key: account_id
        columns: {balance: int}
        initial: present
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      post:
        request:
          fields: {request_id: string, account_id: string, amount: int}
          identity: [request_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.account_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then: {return: ok}
          - update: accounts
            key: input.account_id
            set: {balance: row.balance + input.amount}
