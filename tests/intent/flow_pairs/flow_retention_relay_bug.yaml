# A gateway retries for 7 days, two topics before a subscriber whose inbox lasts one day.
# expect sale/invariants: disproven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
  charges: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, retention: 24h}
flows:
  sale: {key: order_id, counters: [charged], invariant: row.charged <= 1, covers: psp}
services:
  gateway:
    operations:
      place: {request: {fields: {order_id: string}, identity: order_id}, steps: [{publish: placed, values: {order_id: input.order_id}}]}
  orders:
    operations:
      forward: {subscribe: placed, steps: [{publish: charges, values: {order_id: input.order_id}}]}
  billing:
    operations:
      pay: {subscribe: charges, steps: [{call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}]}
runtime:
  operations:
    gateway.place: {retry_window: 7d}
    orders.forward: {delivery: at_least_once, retry_window: 1h}
    billing.pay: {delivery: at_least_once, retry_window: 1h}
