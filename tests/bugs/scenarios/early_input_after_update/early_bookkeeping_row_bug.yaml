# The awaited row is a bookkeeping mapping.
# expect c.confirm/recoverability: not_proven
topics:
  t1: &o {fields: {order_id: string}, identity: order_id}
  t2: *o
externals:
  psp: {idempotency: by_key}
services:
  c:
    tables:
      known: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      place:
        subscribe: t1
        steps: {insert: known, key: input.order_id, on_conflict: ignore}
      confirm:
        subscribe: t2
        steps:
          - {read: known, key: input.order_id, as: k}
          - {if: exists(k), then: {call: psp, key: input.order_id}}
runtime:
  operations:
    c.confirm: {delivery: at_least_once, early_inputs: possible}
