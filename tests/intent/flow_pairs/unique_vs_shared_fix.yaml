# Two topics name the order in different fields; the bug's second key is the cart, not the order.
# expect psp/once_per: proven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
  converted: {fields: {order_id: string, cart_id: string}, identity: cart_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    operations:
      pay: {subscribe: placed, steps: [{call: psp, key: input.order_id}]}
  carts:
    operations:
      pay: {subscribe: converted, steps: [{call: psp, key: input.order_id, counts: {psp: input.order_id}}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
    carts.pay: {delivery: at_least_once}
