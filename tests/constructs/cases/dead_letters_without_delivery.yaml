# expect billing.charge/recoverability: unknown
# Nothing says that the consumer retries its input.
topics:
  orders: {fields: {order_id: string, amount: int}, identity: order_id}
  dead_orders: {fields: {order_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    tables:
      payments: {key: order_id, columns: {status: [paid, failed]}, initial: absent}
    operations:
      charge:
        subscribe: {topic: orders, dead_letters: dead_orders}
        steps:
          - {call: psp, key: input.order_id, values: {amount: input.amount}}
          - {insert: payments, key: input.order_id, values: {status: paid}, on_conflict: ignore}
      handle_dead_letter:
        subscribe: dead_orders
        steps:
          - {call: psp, key: input.order_id, values: {amount: input.amount}}
          - {insert: payments, key: input.order_id, values: {status: paid}, on_conflict: ignore}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    billing.handle_dead_letter: {}
