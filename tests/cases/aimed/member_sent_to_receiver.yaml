# The receiver tests a member that the sender only forwards.
# expect shop.pay/idempotency: disproven
topics:
  paid: {fields: {order_id: string, method: [card, bank, cash, voucher]}, identity: order_id}
externals:
  psp: {idempotency: none}
services:
  shop:
    operations:
      pay:
        request: {fields: {order_id: string, method: [card, bank, cash, voucher]}, identity: order_id}
        steps:
          - {if: input.method == card, then: {return: ok}}
          - {publish: paid, values: {order_id: input.order_id, method: input.method}}
  vouchers:
    operations:
      burn:
        subscribe: paid
        steps: {if: input.method == voucher, then: {call: psp}}
        requires: {idempotency: false, recoverability: false}
