# expect payment/invariants: proven
# Another service gets the dead letters, and finishes the charge under the same key.
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  dead_orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
flows:
  payment:
    key: order_id
    counters: [ordered, charged]
    final_state: row.charged == row.ordered
    covers: psp
services:
  billing:
    operations:
      charge:
        subscribe: {topic: orders, dead_letters: dead_orders}
        counts: {payment.ordered: input.order_id}
        steps: {call: psp, key: input.order_id, counts: {payment.charged: input.order_id}}
  support:
    operations:
      settle:
        subscribe: dead_orders
        steps: {call: psp, key: input.order_id, counts: {payment.charged: input.order_id}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    support.settle: {delivery: at_least_once}
