# The creation and the payment take one lock.
# expect orders.create/race_freedom: proven
# expect orders.pay/race_freedom: proven
topics:
  payments:
    fields: {order_id: string}
    identity: [order_id]
services:
  orders:
    tables:
      orders:
        key: [order_id]
        columns: {is_paid: bool}
        initial: absent
      parked:
        key: [order_id]
        initial: absent
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      create:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - lock: order
          key: input.order_id
          lifetime: session
          steps:
            transaction:
            - {read: parked, key: input.order_id, as: payment}
            - insert: orders
              key: input.order_id
              values: {is_paid: exists(payment)}
              on_conflict: ignore
      pay:
        subscribe: payments
        steps:
        - lock: order
          key: input.order_id
          lifetime: session
          steps:
            transaction:
            - insert: inbox
              key: [input.order_id]
              on_conflict: ignore
              as: is_new
            - if: not is_new
              then: {return: ok}
            - update: orders
              key: input.order_id
              set: {is_paid: true}
              as: is_found
            - if: not is_found
              then: {insert: parked, key: input.order_id, on_conflict: ignore}
runtime:
  operations:
    orders.create: {routing: round_robin}
    orders.pay: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
