topics:
  orders: {fields: {order_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: by_key}
  metrics: {idempotency: none}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, key: input.order_id}
          - {call: mailer, key: input.order_id}
      count:
        subscribe: orders
        requires: {idempotency: false}
        steps:
          - {call: metrics}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    billing.count: {delivery: at_least_once}
