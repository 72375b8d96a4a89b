# A redelivery finds a lock busy and acknowledges the record, and the holder crashes.
# expect sale/invariants: disproven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
flows:
  sale:
    key: order_id
    counters: [charged, shipped]
    final_state: row.charged == row.shipped
    covers: [psp, carrier]
services:
  billing:
    operations:
      pay:
        subscribe: orders
        steps:
          - {call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}
          - {publish: paid, values: {order_id: input.order_id}}
  shipping:
    operations:
      ship:
        subscribe: paid
        steps:
          - lock: order
            key: input.order_id
            lifetime: session
            on_busy: {return: in_progress}
            steps:
              - {call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
    shipping.ship: {delivery: at_least_once, pool: workers, routing: round_robin}
  pools:
    workers: {concurrency: unbounded, handoff: overlapping}
