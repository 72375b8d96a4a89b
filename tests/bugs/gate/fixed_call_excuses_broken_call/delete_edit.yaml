# expect exit: 1
topics:
  orders: {fields: {order_id: string, customer_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, values: {purpose: capture, customer: input.customer_id, amount: input.amount}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
