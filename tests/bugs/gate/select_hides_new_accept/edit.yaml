# expect exit: 3
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  charges: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: charges
        steps: {call: psp, key: fresh()}
        accept: {requirement: idempotency, target: psp, reason: later}
  shop:
    operations:
      place:
        subscribe: orders
        steps:
          - {publish: charges, values: {order_id: input.order_id}}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
