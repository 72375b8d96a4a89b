# The correct twin of payment_row_instead_of_status_bug.yaml.
# expect orders.place/race_freedom: proven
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
          - {read: orders, key: input.order_id, as: order, for_update: true}
          - {insert: payments, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: is_new and order.status == cancelled, then: [{publish: refunds, outbox: events, values: {order_id: input.order_id}}]}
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
