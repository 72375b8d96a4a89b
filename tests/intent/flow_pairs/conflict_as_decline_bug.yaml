# A repeat answers conflict, which the bug treats as a decline.
# expect sale/invariants: disproven
topics:
  failed: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined, on_duplicate: conflict}
  stock: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged, released], invariant: row.charged + row.released <= 1, covers: [psp, stock]}
services:
  billing:
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: payment, counts: {sale.charged: input.order_id}}
          - {if: payment.outcome != ok, then: [{publish: failed, values: {order_id: input.order_id}}]}
  stock:
    operations:
      release: {subscribe: failed, steps: [{call: stock, key: input.order_id, counts: {sale.released: input.order_id}}]}
runtime:
  operations:
    stock.release: {delivery: at_least_once}
