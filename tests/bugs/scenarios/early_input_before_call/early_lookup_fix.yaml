# The refund fails until the charge exists.
# expect c.refund/recoverability: proven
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
          - {if: not exists(charge), then: {fail: not_yet}}
          - {call: refunds, key: input.order_id}
runtime:
  operations:
    c.charge: {delivery: at_least_once}
    c.refund: {delivery: at_least_once, early_inputs: possible}
