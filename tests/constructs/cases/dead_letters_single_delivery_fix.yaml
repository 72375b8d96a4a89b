# expect s.handle/idempotency: not_disproven
# Nothing retries the source, so it sends one message at most.
topics:
  orders: &t {fields: {order_id: string}, identity: order_id}
  dead_orders: *t
externals:
  sms: {idempotency: none, once_per: step}
services:
  s:
    tables:
      log: {key: order_id, bookkeeping: true}
    operations:
      handle:
        subscribe: {topic: orders, dead_letters: dead_orders}
        requires: {recoverability: false}
        steps: {call: sms}
      redo:
        subscribe: dead_orders
        steps: {insert: log, key: input.order_id, on_conflict: ignore}
runtime:
  operations:
    s.handle: {delivery: at_most_once}
    s.redo: {delivery: at_least_once}
