# A member that only a binding tests reaches a call without a key.
# expect shop.pay/idempotency: disproven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      pay:
        request: {fields: {order_id: string, method: [card, bank, cash, voucher]}, identity: order_id}
        steps:
          - let: {method: input.method}
          - {if: input.method == card, then: {return: ok}}
          - {if: method == voucher, then: {call: psp}}
