# A sweeper releases stock if a lookup finds no charge; the charge in another service can come later.
# expect sale/invariants: proven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
  charged: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  stock: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged, released], invariant: row.charged + row.released <= 1, covers: [psp, stock]}
services:
  billing:
    operations:
      pay:
        subscribe: placed
        steps:
          - {call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}
          - {publish: charged, values: {order_id: input.order_id}}
  sweeper:
    operations:
      sweep:
        subscribe: charged
        steps:
          - {lookup: psp, key: input.order_id, as: found}
          - {if: not exists(found), then: [{call: stock, key: input.order_id, counts: {sale.released: input.order_id}}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
    sweeper.sweep: {delivery: at_least_once}
