# After a timeout, a later branch charges under another key.
# expect shop.pay/idempotency: not_proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      pay:
        request: {fields: {order_id: string, amount: int}, identity: order_id}
        steps:
          - call: psp
            key: [input.order_id, first]
            values: {amount: input.amount}
            reconciles: true
            as: charge
            on_timeout: []
          - if: charge.outcome != ok
            then: {call: psp, key: [input.order_id, second], values: {amount: input.amount}}
