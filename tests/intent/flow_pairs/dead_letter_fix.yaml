# A paid order must be shipped; the bug's shipper dead-letters.
# expect sale/invariants: proven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged, shipped], final_state: row.charged == row.shipped, covers: [psp, carrier]}
services:
  checkout:
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}
          - {publish: paid, values: {order_id: input.order_id}}
  shipping:
    operations:
      ship: {subscribe: paid, steps: [{call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}]}
runtime:
  operations:
    shipping.ship: {preset: {broker: sqs_standard, acknowledge: after_handler, on_failure: redrive}}
