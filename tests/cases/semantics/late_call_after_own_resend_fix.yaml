# The call that timed out can be applied after its own resend, but no other attempt comes between.
# expect billing.charge/serialization: proven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  provider: {idempotency: none}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: provider, retry: true}
        requires: {serialization: {key: order_id}}
runtime:
  externals:
    provider: {late_calls: possible}
  operations:
    billing.charge: {delivery: at_most_once, routing: round_robin}
