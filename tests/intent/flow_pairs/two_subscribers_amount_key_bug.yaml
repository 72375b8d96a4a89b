# Checkout and a recovery service both charge an order; the bug puts each topic's own amount into the key.
# expect psp/once_per: disproven
topics:
  placed: {fields: {order_id: string, amount: int}, identity: order_id}
  recovered: {fields: {order_id: string, amount: int}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  checkout:
    operations:
      pay: {subscribe: placed, steps: [{call: psp, key: [input.order_id, input.amount]}]}
  recovery:
    operations:
      pay: {subscribe: recovered, steps: [{call: psp, key: [input.order_id, input.amount]}]}
runtime:
  operations:
    checkout.pay: {delivery: at_least_once}
    recovery.pay: {delivery: at_least_once}
