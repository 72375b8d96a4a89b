# The retry skips the second of two calls with one label.
# expect shop.pay/recoverability: not_proven
externals:
  bank: {idempotency: by_key}
services:
  shop:
    tables:
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then: {call: bank, key: [input.order_id, seller], values: {amount: input.order_id}}
            else: {call: bank, key: [input.order_id, other], values: {amount: input.order_id}}
