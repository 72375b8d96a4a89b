# Out of stock asks for a refund; the bug's refund shares the key of the charge.
# expect sale/invariants: disproven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
  rejected: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
  wms: {idempotency: by_key, outcomes: [ok, empty], failed_outcomes: empty}
flows:
  sale: {key: order_id, counters: [charged, refunded, shipped], final_state: row.charged == row.refunded + row.shipped, covers: [psp, wms]}
services:
  billing:
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}
          - {publish: paid, values: {order_id: input.order_id}}
      refund: {subscribe: rejected, steps: [{call: psp, key: input.order_id, counts: {sale.refunded: input.order_id}}]}
  warehouse:
    operations:
      ship:
        subscribe: paid
        steps:
          - {call: wms, key: input.order_id, as: result, counts: {sale.shipped: input.order_id}}
          - {if: result.outcome == empty, then: [{publish: rejected, values: {order_id: input.order_id}}]}
runtime:
  operations:
    billing.refund: {delivery: at_least_once}
    warehouse.ship: {delivery: at_least_once}
