# One entity is an integer in one count and text in another.
# expect psp/once_per: not_proven
topics:
  shipped: {fields: {order_id: int}, identity: order_id}
  delivered: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  shipping:
    operations:
      charge:
        subscribe: shipped
        steps: {call: psp, key: [shipping, input.order_id]}
  delivery:
    operations:
      charge:
        subscribe: delivered
        steps: {call: psp, key: [delivery, input.order_id]}
runtime: {operations: {shipping.charge: {delivery: at_least_once}, delivery.charge: {delivery: at_least_once}}}
