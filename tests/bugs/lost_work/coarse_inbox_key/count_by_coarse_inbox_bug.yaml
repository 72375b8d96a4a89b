# Each parcel has a fee, and the inbox key is the order.
# expect shop.scan/recoverability: not_proven
services:
  shop:
    tables:
      accounts:
        key: account_id
        columns: {balance: int}
        initial: present
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      scan:
        request:
          fields: {parcel_id: string, order_id: string, account_id: string}
          identity: [parcel_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then: {return: ok}
          - update: accounts
            key: input.account_id
            set: {balance: row.balance + 5}
