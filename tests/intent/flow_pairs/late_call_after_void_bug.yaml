# After a timeout, a lookup finds no charge and the order is cancelled; the call lands later.
# expect sale/invariants: disproven
topics:
  checks: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  stock: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged, released], invariant: row.charged + row.released <= 1, covers: [psp, stock]}
services:
  billing:
    tables: {claims: {key: order_id, initial: absent}}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: claims, key: input.order_id, on_conflict: ignore, as: won}
          - {if: won, then: [{call: psp, key: input.order_id, counts: {sale.charged: input.order_id}, on_timeout: [{publish: checks, values: {order_id: input.order_id}}]}]}
  sweeper:
    operations:
      check: {subscribe: checks, steps: [{lookup: psp, key: input.order_id, as: found}, {if: not exists(found), then: [{call: stock, key: input.order_id, counts: {sale.released: input.order_id}}]}]}
runtime:
  externals: {psp: {late_calls: possible}}
  operations:
    sweeper.check: {delivery: at_least_once}
