# The cancellation refunds only if a payment row exists, and the reply inserts that row without a look at the order.
# expect orders.place/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
topics:
  placed: {fields: {order_id: string}, identity: [order_id]}
  paid: {fields: {order_id: string}, identity: [order_id]}
  refunds: {fields: {order_id: string}, identity: [order_id]}
services:
  orders:
    tables:
      orders: {key: [order_id], columns: {status: [new, cancelled]}, initial: absent}
      payments: {key: [order_id], initial: absent}
    operations:
      place:
        request: {fields: {order_id: string}, identity: [order_id]}
        steps:
        - transaction:
          - {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore, as: is_new}
          - {if: is_new, then: [{publish: placed, outbox: events, values: {order_id: input.order_id}}]}
      cancel:
        request: {fields: {order_id: string}, identity: [order_id]}
        steps:
        - transaction:
          - {update: orders, key: input.order_id, where: row.status == new, set: {status: cancelled}, as: moved}
          - {read: payments, key: input.order_id, as: payment}
          - {if: moved and exists(payment), then: [{publish: refunds, outbox: events, values: {order_id: input.order_id}}]}
      on_paid:
        subscribe: paid
        steps:
        - transaction:
          - {insert: payments, key: input.order_id, on_conflict: ignore, as: is_new}
  pay:
    operations:
      charge:
        subscribe: placed
        steps:
        - {call: psp, key: [charge, input.order_id]}
        - {publish: paid, values: {order_id: input.order_id}}
      refund:
        subscribe: refunds
        steps:
        - {call: psp, key: [refund, input.order_id]}
runtime:
  operations:
    orders.place: {routing: round_robin}
    orders.cancel: {routing: round_robin}
    orders.on_paid: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    pay.charge: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    pay.refund: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
