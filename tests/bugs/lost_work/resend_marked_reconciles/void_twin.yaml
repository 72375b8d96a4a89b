# After a timeout, the handler voids the charge at the same provider.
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
              - {call: psp, key: [input.order_id, void], values: {amount: input.amount}, compensates: charge}
runtime:
  externals:
    psp: {late_calls: excluded}
