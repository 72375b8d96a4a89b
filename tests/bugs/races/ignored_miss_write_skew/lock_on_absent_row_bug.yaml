# `for_update` locks nothing while the payment is not parked yet.
# expect orders.create/race_freedom: not_proven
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
        - transaction:
          - {read: parked, key: input.order_id, as: payment, for_update: true}
          - insert: orders
            key: input.order_id
            values: {is_paid: exists(payment)}
            on_conflict: ignore
      pay:
        subscribe: payments
        steps:
        - transaction:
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
