# After a timeout, the handler sends the same key.
# expect shop.pay/idempotency: proven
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
            on_timeout:
              - {call: psp, key: [input.order_id, first], values: {amount: input.amount}}
