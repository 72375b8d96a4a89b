# Both payments have the key order_id, so the duty is never paid.
# expect customs.pay_duty/recoverability: not_proven
# expected failure: A caller and its callee send one provider key, the second payment is never made, and all is proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    operations:
      checkout:
        request: {fields: {order_id: string, price: int, fee: int}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, values: {amount: input.price}, required: true}
          - {call: customs.pay_duty, values: {order_id: input.order_id, fee: input.fee}, required: true}
  customs:
    operations:
      pay_duty:
        request: {fields: {order_id: string, fee: int}, identity: order_id}
        steps: {call: psp, key: input.order_id, values: {amount: input.fee}, required: true}
