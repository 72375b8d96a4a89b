# Orders above 10000 go through a review that charges again under another key.
# expect sale/invariants: proven
topics:
  placed: {fields: {order_id: string, amount: int}, identity: order_id}
  reviewed: {fields: {order_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [ordered, charged], invariant: row.charged <= row.ordered, covers: psp}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string, amount: {int: {min: 1}}}, identity: order_id}
        counts: {sale.ordered: {key: input.order_id, amount: input.amount}}
        steps: [{publish: placed, values: {order_id: input.order_id, amount: input.amount}}]
  risk:
    operations:
      review: {subscribe: placed, steps: [{if: input.amount >= 10000, then: [{publish: reviewed, values: {order_id: input.order_id, amount: input.amount}}]}]}
  billing:
    operations:
      pay: {subscribe: placed, steps: [{if: input.amount < 10000, then: [{call: psp, key: [auto, input.order_id], counts: {sale.charged: {key: input.order_id, amount: input.amount}}}]}]}
      pay_reviewed: {subscribe: reviewed, steps: [{call: psp, key: [review, input.order_id], counts: {sale.charged: {key: input.order_id, amount: input.amount}}}]}
runtime:
  operations:
    risk.review: {delivery: at_least_once}
    billing.pay: {delivery: at_least_once}
    billing.pay_reviewed: {delivery: at_least_once}
