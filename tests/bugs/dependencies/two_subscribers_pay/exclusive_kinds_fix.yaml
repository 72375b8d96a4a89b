# Each of the two services charges another kind of order.
# expect billing.charge/idempotency: proven
# expect shop.collect/idempotency: proven
topics:
  orders: {fields: {order_id: string, amount: int, kind: [card, wallet]}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps: {if: input.kind == card, then: {call: psp, key: [card, input.order_id], values: {amount: input.amount}}}
  shop:
    operations:
      collect:
        subscribe: orders
        steps:
          - {if: input.kind != wallet, then: {return: ok}}
          - {call: psp, key: [wallet, input.order_id], values: {amount: input.amount}}
runtime:
  operations:
    billing.charge: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    shop.collect: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
