# The caller and its callee send the order's key to one provider, so the fee is never charged.
# expect front.buy/recoverability: unknown
externals:
  psp: {idempotency: by_key}
services:
  front:
    operations:
      buy:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, values: {purpose: goods}}
          - {call: fees.charge, values: {order_id: input.order_id}}
  fees:
    operations:
      charge: {request: {fields: {order_id: string}, identity: order_id}, steps: {call: psp, key: input.order_id, values: {purpose: fee}}}
