# No step uses the result of the lookup, so the calls from elsewhere change nothing.
# expect pay.refund/idempotency: proven
externals:
  psp: {idempotency: by_key}
  bank: {idempotency: by_key}
services:
  pay:
    operations:
      refund:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {lookup: psp, key: input.order_id, as: charge}
          - {call: bank, key: input.order_id}
