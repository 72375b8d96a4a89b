# `automatic` includes a timed acknowledgement. If the connection ends before it, RabbitMQ delivers
# the message again.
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
    billing.charge: {preset: {broker: rabbitmq, acknowledge: automatic}, pool: workers, routing: round_robin}
  pools:
    workers: {preset: rabbitmq}
