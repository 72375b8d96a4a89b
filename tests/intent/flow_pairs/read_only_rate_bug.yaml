# The key holds a quote that each attempt fetches anew.
# expect psp/once_per: disproven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  rates: {idempotency: read_only}
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    operations:
      pay:
        subscribe: placed
        steps:
          - {call: rates, values: {order_id: input.order_id}, as: quote}
          - {call: psp, key: [input.order_id, quote.id]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
