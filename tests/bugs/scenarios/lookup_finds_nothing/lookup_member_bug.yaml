# The member of a looked-up call equals a field.
# expect pay.refund/idempotency: not_proven
externals:
  psp: {idempotency: by_key}
  bank: {idempotency: none}
services:
  pay:
    operations:
      refund:
        request: {fields: {order_id: string, user_id: string}, identity: order_id}
        steps:
          - {lookup: psp, key: input.order_id, as: charge}
          - {if: charge.user_id == input.user_id, then: {call: bank}}
