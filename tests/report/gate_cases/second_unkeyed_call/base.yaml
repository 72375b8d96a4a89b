topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, values: {purpose: fee}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
