# Two hops of 20h each exceed a retention of 24h.
# expect psp/once_per: proven
topics:
  charges: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id, retention: 24h}
services:
  orders:
    operations:
      place: {request: {fields: {order_id: string}, identity: order_id}, steps: [{publish: charges, values: {order_id: input.order_id}}]}
  billing:
    operations:
      pay: {subscribe: charges, steps: [{call: psp, key: input.order_id}]}
runtime:
  operations:
    orders.place: {retry_window: 1h}
    billing.pay: {delivery: at_least_once, retry_window: 2h}
