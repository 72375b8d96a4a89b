# Two orders both credit a payout for the last unit.
# expect shop.buy/race_freedom: not_proven
services:
  shop:
    tables:
      seen:
        key:
        - order_id
        initial: absent
        bookkeeping: true
      stock:
        key:
        - sku
        columns:
          free: int
        initial: present
      payouts:
        key:
        - account_id
        columns:
          balance: int
        initial: present
    operations:
      buy:
        request:
          fields:
            order_id: string
            sku: string
          identity:
          - order_id
        steps:
        - transaction:
          - insert: seen
            on_conflict: ignore
            as: is_first
            key:
            - input.order_id
          - if: is_first
            then:
            - update: stock
              where: row.free > 0
              set:
                free: row.free - 1
              key:
              - input.sku
            - insert: payouts
              values:
                balance: 1
              on_conflict: update
              set:
                balance: row.balance + 1
              key:
              - input.sku
runtime:
  operations:
    shop.buy:
      routing: round_robin
