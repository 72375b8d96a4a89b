# expect exit: 1
# expected failure: Second charge behind known finding
# The base repeats a card check. This edit also makes a retry repeat the payment, and the gate passes it.
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, key: fresh(), values: {purpose: card_check}}
          - {call: psp, key: fresh(), values: {purpose: payment}}
runtime: {operations: {billing.charge: {delivery: at_least_once}}}
