# Redis pushes each message to every member of the pool, so each of them charges.
# expect billing.charge/idempotency: not_proven
# expected failure: Two presets derive `at_most_once` where the broker can deliver twice
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: none}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        requires: {recoverability: false}
        steps: {call: psp, values: {order_id: input.order_id}}
runtime:
  operations:
    billing.charge: {preset: redis_pubsub, pool: workers, routing: round_robin}
  pools:
    workers: {preset: redis_pubsub}
