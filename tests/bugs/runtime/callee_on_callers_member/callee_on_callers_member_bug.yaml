# The callee waits for the member that its caller occupies.
# expect invalid
# expected failure: A caller and its callee on one serial member can never finish, and both are proven recoverable
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      checkout:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: shop.charge, values: {order_id: input.order_id}, required: true}
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: psp, key: input.order_id, required: true}
runtime:
  operations:
    shop.checkout: {pool: actors, routing: {key: order_id}}
    shop.charge: {pool: actors, routing: {key: order_id}}
  pools:
    actors: {concurrency: 1, handoff: exclusive}
