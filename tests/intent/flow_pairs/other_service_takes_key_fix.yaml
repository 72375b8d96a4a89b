# A fee service that counts nothing shares the key of the order's charge, so the charge is lost.
# expect sale/invariants: proven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: step}
flows:
  sale: {key: order_id, counters: [ordered, charged], final_state: row.ordered == row.charged}
services:
  billing:
    operations:
      pay: {subscribe: placed, counts: {sale.ordered: input.order_id}, steps: [{call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}]}
  fees:
    operations:
      pay: {subscribe: placed, steps: [{call: psp, key: [fee, input.order_id]}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
    fees.pay: {delivery: at_least_once}
