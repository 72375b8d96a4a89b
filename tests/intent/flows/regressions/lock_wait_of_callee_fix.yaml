# The final state needs the `lock_wait` of a callee outside the cut.
# expect sale/invariants: proven
topics:
  orders: {fields: {order_id: string, customer_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
flows:
  sale:
    key: order_id
    counters: [placed, shipped]
    final_state: row.placed == row.shipped
    covers: carrier
services:
  shipping:
    operations:
      ship:
        subscribe: orders
        counts: {sale.placed: input.order_id}
        steps:
          - {call: crm.touch, values: {order_id: input.order_id, customer_id: input.customer_id}}
          - {call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}
  crm:
    tables:
      customers: {key: customer_id, columns: {active: bool}, initial: present}
      orders: {key: order_id, columns: {seen: bool}, initial: present}
    operations:
      touch:
        request: {fields: {order_id: string, customer_id: string}, identity: order_id}
        steps:
          - transaction:
              - {update: customers, key: input.customer_id, set: {active: true}}
              - {lock: o, key: input.order_id, lifetime: session, steps: {update: orders, key: input.order_id, set: {seen: true}}}
runtime:
  operations:
    shipping.ship: {delivery: at_least_once}
  services:
    crm: {lock_wait: bounded}
