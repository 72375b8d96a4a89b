# A hold is released if the charge is declined; the bug marks the release but keys it like the hold.
# expect sale/invariants: proven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  stock: {idempotency: by_key, on_mismatch: replay}
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
flows:
  sale: {key: order_id, counters: [held, released, charged], final_state: row.held == row.released + row.charged, covers: [stock, psp]}
services:
  checkout:
    operations:
      run:
        subscribe: placed
        steps:
          - {call: stock, key: [hold, input.order_id], as: held, counts: {sale.held: input.order_id}}
          - {call: psp, key: input.order_id, as: payment, counts: {sale.charged: input.order_id}}
          - if: payment.outcome == declined
            then: [{call: stock, key: [release, input.order_id], compensates: held, counts: {sale.released: input.order_id}}]
runtime:
  operations:
    checkout.run: {delivery: at_least_once}
