# The broker sends the message once, but the engine repeats an activity that has timed out.
# expect shop.pay/idempotency: disproven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: none, once_per: step}
services:
  shop:
    operations:
      pay:
        subscribe: orders
        durable: true
        steps: {call: psp}
runtime:
  operations:
    shop.pay: {delivery: at_most_once}
