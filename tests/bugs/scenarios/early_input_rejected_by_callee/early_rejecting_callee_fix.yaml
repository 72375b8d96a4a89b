# The subscriber parks the rejected cancellation on another topic.
# expect d.on_cancel/recoverability: proven
topics:
  t1: &o {fields: {order_id: string}, identity: order_id}
  t2: *o
  parked: *o
services:
  c:
    tables:
      orders: {key: order_id, columns: {status: [open, cancelled]}, initial: absent}
    operations:
      place:
        subscribe: t1
        steps: {insert: orders, key: input.order_id, values: {status: open}, on_conflict: ignore}
      cancel:
        request: *o
        steps:
          - {update: orders, key: input.order_id, set: {status: cancelled}, as: found}
          - {if: not found, then: {return: missing, rejected: true}}
  d:
    operations:
      on_cancel:
        subscribe: t2
        steps:
          - {call: c.cancel, values: {order_id: input.order_id}, as: r}
          - {if: r.outcome == missing, then: {publish: parked, values: {order_id: input.order_id}}}
runtime:
  operations:
    c.place: {delivery: at_least_once}
    d.on_cancel: {delivery: at_least_once, early_inputs: possible}
