# A callee returns the order as an int, and another caller has it as a string.
# The labels are model-labelled.
# expect psp/once_per: not_proven
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  carts:
    operations:
      resolve:
        request: {fields: {number: int}, identity: number}
        steps: {return: ok, values: {order_id: input.number}}
  web:
    operations:
      charge:
        request: {fields: {number: int}, identity: number}
        steps:
          - {call: carts.resolve, values: {number: input.number}, as: cart}
          - {call: psp, key: [web, cart.order_id], values: {order_id: cart.order_id}}
  batch:
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: psp, key: [batch, input.order_id]}
