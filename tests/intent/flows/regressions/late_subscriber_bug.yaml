# A subscriber repeats the call of a request, and has no `start_delay`.
# expect psp/once_per: not_proven
topics:
  due: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id, retention: 24h}
services:
  shop:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: psp, key: input.order_id, on_timeout: {publish: due, values: {order_id: input.order_id}}}
  billing:
    operations:
      apply: {subscribe: due, steps: {call: psp, key: input.order_id}}
runtime:
  operations:
    shop.place: {retry_window: 1h}
    billing.apply: {delivery: at_least_once, retry_window: 1h}
