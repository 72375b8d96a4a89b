topics:
  orders: {fields: {order_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, key: [input.order_id, fee]}
          - {call: psp, key: [input.order_id, freight], values: {amount: input.amount}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
