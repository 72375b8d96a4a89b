# A fee service on another topic uses the order as its key at the same provider, so the charge is lost.
# expect sale/invariants: disproven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
  late: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: step, on_mismatch: replay}
flows:
  sale: {key: order_id, counters: [ordered, charged], final_state: row.ordered == row.charged}
services:
  billing:
    operations:
      pay: {subscribe: placed, counts: {sale.ordered: input.order_id}, steps: [{call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}]}
  fees:
    operations:
      pay: {subscribe: late, steps: [{call: psp, key: input.order_id}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
    fees.pay: {delivery: at_least_once}
