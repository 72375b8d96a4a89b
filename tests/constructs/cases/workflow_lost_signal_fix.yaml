# expect orders.fulfill/idempotency: proven
# expect orders.fulfill/recoverability: proven
# expect orders.fulfill/race_freedom: proven
# expect orders.relay/idempotency: proven
# expect orders.relay/recoverability: proven
# expect orders.relay/race_freedom: proven
# The workflow waits without a timeout, and each delivery sends the signal.
topics:
  approvals: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  orders:
    operations:
      fulfill:
        request: {fields: {order_id: string}, identity: order_id}
        durable: true
        steps:
          - {wait: approval}
          - {call: carrier, key: input.order_id}
      relay:
        subscribe: approvals
        steps:
          - {signal: fulfill, name: approval, key: input.order_id}
runtime:
  operations:
    orders.fulfill: {restarts: excluded}
    orders.relay: {delivery: at_least_once}
