# A caller with `delivery: best_effort` gives up after the charge.
# expect sale/invariants: not_proven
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
          - {call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}
runtime:
  operations:
    checkout.pay: {delivery: best_effort}
