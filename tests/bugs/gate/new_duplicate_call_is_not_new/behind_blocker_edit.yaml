# expect exit: 3
topics:
  paid: {fields: {order_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: none}
runtime:
  operations:
    shop.order: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
services:
  shop:
    operations:
      order:
        request: {fields: {order_id: string, amount: int}, identity: order_id}
        steps: {publish: paid, values: {order_id: input.order_id, amount: input.amount}}
  billing:
    operations:
      charge:
        subscribe: paid
        requires: {idempotency: false}
        steps:
          - {call: psp, values: {note: input.order_id}}
          - {call: psp, values: {amount: input.amount}}
