# The refund overtakes the capture, finds too little captured, and is acknowledged.
# expect c.refund/recoverability: not_proven
topics:
  t1: &o {fields: {event_id: string, order_id: string, amount: {int: {min: 1}}}, identity: event_id}
  t2: *o
services:
  c:
    tables:
      payments: {key: order_id, columns: {captured: int, refunded: int}, initial: {captured: [0], refunded: [0]}}
    operations:
      capture:
        subscribe: t1
        steps: {update: payments, key: input.order_id, set: {captured: input.amount}}
      refund:
        subscribe: t2
        steps: {update: payments, key: input.order_id, where: row.captured >= input.amount and row.refunded == 0, set: {refunded: input.amount}}
runtime:
  operations:
    c.refund: {delivery: at_least_once, early_inputs: possible}
