# expect exit: 3
# The operation keeps psp, and sends one of its calls to an external that claims no effect.
topics:
  orders: {fields: {order_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  psp_v2: {idempotency: read_only}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, key: [input.order_id, fee]}
          - {call: psp_v2, values: {amount: input.amount}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
