# A correct subscriber rejects invalid messages, and the model has no `delivery` fact. The check must name that fact.
# expect shop.charge/recoverability: unknown
topics:
  orders:
    fields:
      order_id: string
      amount: int
    identity: order_id
externals:
  psp:
    idempotency: by_key
    on_mismatch: replay
services:
  shop:
    operations:
      charge:
        subscribe: orders
        steps:
        - if: input.amount <= 0
          then:
          - return: invalid
            rejected: true
        - call: psp
          key: input.order_id
          values:
            amount: input.amount
