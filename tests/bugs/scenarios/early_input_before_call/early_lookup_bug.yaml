# The refund overtakes the charge, finds none, and is acknowledged.
# expect c.refund/recoverability: not_proven
topics:
  t1: &o {fields: {order_id: string}, identity: order_id}
  t2: *o
externals:
  psp: {idempotency: by_key}
  refunds: {idempotency: by_key}
services:
  c:
    operations:
      charge:
        subscribe: t1
        steps: {call: psp, key: input.order_id}
      refund:
        subscribe: t2
        steps:
          - {lookup: psp, key: input.order_id, as: charge}
          - {if: exists(charge), then: {call: refunds, key: input.order_id}}
runtime:
  operations:
    c.refund: {delivery: at_least_once, early_inputs: possible}
