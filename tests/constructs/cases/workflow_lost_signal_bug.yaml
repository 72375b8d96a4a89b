# expect orders.relay/recoverability: disproven
# The inbox row commits before the signal, so a crash loses that.
topics:
  approvals: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  orders:
    tables:
      inbox: {key: order_id, initial: absent, bookkeeping: true}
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
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_first}
          - {if: is_first, then: {signal: fulfill, name: approval, key: input.order_id}}
runtime:
  operations:
    orders.fulfill: {restarts: excluded}
    orders.relay: {delivery: at_least_once}
