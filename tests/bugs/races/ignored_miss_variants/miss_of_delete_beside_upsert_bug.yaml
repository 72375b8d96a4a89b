# Two orders redeem one voucher, since the miss of its delete is ignored.
# expect shop.redeem/race_freedom: not_proven
services:
  shop:
    tables:
      seen:
        key: [order_id]
        initial: absent
        bookkeeping: true
      vouchers:
        key: [code]
        initial: present
      accounts:
        key: [account_id]
        columns: {balance: int}
        initial: present
    operations:
      redeem:
        request:
          fields:
            order_id: string
            account_id: string
            amount:
              int: {min: 1}
            code: string
          identity: [order_id]
        steps:
        - transaction:
          - insert: seen
            on_conflict: ignore
            as: is_first
            key: [input.order_id]
          - if: is_first
            then:
            - delete: vouchers
              key: [input.code]
            - insert: accounts
              values: {balance: input.amount}
              on_conflict: update
              set: {balance: row.balance + input.amount}
              key: [input.account_id]
runtime:
  operations:
    shop.redeem: {routing: round_robin}
