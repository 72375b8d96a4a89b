# Two senders send one identity, after the provider key has expired.
# expect psp/once_per: disproven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  charges: {fields: {order_id: string}, identity: order_id, open: true}
externals:
  psp: {idempotency: by_key, once_per: order_id, retention: 24h}
services:
  a:
    operations:
      x: {subscribe: orders, steps: [{publish: charges, values: {order_id: input.order_id}}]}
  billing:
    operations:
      charge: {subscribe: charges, steps: [{call: psp, key: input.order_id}]}
runtime:
  operations:
    a.x: {delivery: at_least_once, retry_window: 1h}
    billing.charge: {delivery: at_least_once, retry_window: 2h}
