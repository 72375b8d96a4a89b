# The key changes, and the opt-out leaves the rollout no requirement that shows the duplicate.
# expect exit: 3
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  billing:
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps: [{call: psp, key: input.order_id}]
  shop:
    operations:
      place:
        request: {fields: {order_id: string, cart: unique}, identity: order_id}
        requires: {idempotency: false}
        steps: [{call: billing.charge, values: {order_id: input.cart}}]
