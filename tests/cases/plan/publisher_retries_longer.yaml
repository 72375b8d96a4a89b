# The publisher retries for 14 days, and the subscriber's provider keeps keys for one.
# expect orders.place/idempotency: unknown
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, retention: 24h}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {publish: placed, values: {order_id: input.order_id}}
  billing:
    operations:
      charge:
        subscribe: placed
        steps: {call: psp, key: input.order_id}
runtime:
  operations:
    orders.place: {retry_window: 14d}
    billing.charge: {delivery: at_least_once, retry_window: 1h}
