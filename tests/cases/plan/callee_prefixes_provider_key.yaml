# The key of the fee has a prefix.
# expect front.buy/recoverability: proven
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
      charge: {request: {fields: {order_id: string}, identity: order_id}, steps: {call: psp, key: [fee, input.order_id]}}
