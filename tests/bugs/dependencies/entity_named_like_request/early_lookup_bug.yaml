# The refund overtakes the charge, finds none, and is acknowledged.
# expect c.refund/recoverability: not_proven
topics:
  t1: &o {fields: {ride_request_id: string}, identity: ride_request_id}
  t2: *o
externals:
  psp: {idempotency: by_key}
  refunds: {idempotency: by_key}
services:
  c:
    operations:
      charge:
        subscribe: t1
        steps: {call: psp, key: input.ride_request_id}
      refund:
        subscribe: t2
        steps:
          - {lookup: psp, key: input.ride_request_id, as: charge}
          - {if: exists(charge), then: {call: refunds, key: input.ride_request_id}}
runtime:
  operations:
    c.refund: {delivery: at_least_once, early_inputs: possible}
