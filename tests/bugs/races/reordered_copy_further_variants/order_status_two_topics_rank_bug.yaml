# The paid and the refunded event each set the status through one callee, in either order.
# expect orders.on_refunded/race_freedom: not_proven
topics:
  paid: {fields: {order_id: string}, identity: [order_id]}
  refunded: {fields: {order_id: string}, identity: [order_id]}
services:
  store:
    tables:
      orders: {key: [order_id], columns: {status: [new, paid, refunded]}, initial: present}
      inbox: {key: [order_id, status], bookkeeping: true, initial: absent}
    operations:
      set:
        request: {fields: {order_id: string, status: [paid, refunded]}, identity: [order_id, status]}
        steps:
        - transaction:
          - {insert: inbox, key: [input.order_id, input.status], on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: orders, key: input.order_id, set: {status: input.status}}
  orders:
    operations:
      on_paid:
        subscribe: paid
        steps:
        - {call: store.set, values: {order_id: input.order_id, status: paid}}
      on_refunded:
        subscribe: refunded
        steps:
        - {call: store.set, values: {order_id: input.order_id, status: refunded}}
runtime:
  operations:
    store.set: {routing: round_robin}
    orders.on_paid: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    orders.on_refunded: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
