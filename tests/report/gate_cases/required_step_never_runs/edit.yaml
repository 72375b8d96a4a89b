# expect exit: 1
# The condition never holds.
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
          - if: input.amount > 0 and input.amount < 0
            then: {call: psp, key: [input.order_id, freight], values: {amount: input.amount}, required: true}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
