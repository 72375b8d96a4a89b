# A request and a webhook both ship one payment; the bug keys the request by the order and the webhook by the payment.
# expect carrier/once_per: disproven
topics:
  webhooks: {fields: {payment_id: string, order_id: string}, identity: payment_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
  carrier: {idempotency: by_key, once_per: payment_id}
services:
  billing:
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: payment}
          - {call: carrier, key: input.order_id, values: {payment_id: payment.id}}
  hooks:
    operations:
      ship: {subscribe: webhooks, steps: [{call: carrier, key: input.payment_id, values: {payment_id: input.payment_id}}]}
runtime:
  operations:
    hooks.ship: {delivery: at_least_once}
