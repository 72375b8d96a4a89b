# Two requests, days apart, publish one message.
# expect billing.charge/idempotency: unknown
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, retention: 24h}
services:
  orders:
    operations:
      place:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps: {publish: placed, values: {order_id: input.order_id}}
        requires: {idempotency: {key: order_id}}
  billing:
    operations:
      charge:
        subscribe: placed
        steps: {call: psp, key: input.order_id}
runtime:
  operations:
    orders.place: {retry_window: 5m}
    billing.charge: {delivery: at_least_once, retry_window: 1h}
