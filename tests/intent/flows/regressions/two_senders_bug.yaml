# Two senders send one identity, after the provider key has expired.
# expect psp/once_per: disproven
topics:
  shipped: {fields: {order_id: string}, identity: order_id}
  delivered: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, retention: 24h, once_per: order_id}
services:
  warehouse:
    operations:
      ship:
        subscribe: shipped
        steps:
          - {call: billing.charge, values: {order_id: input.order_id}}
  delivery:
    operations:
      complete:
        subscribe: delivered
        steps:
          - {call: billing.charge, values: {order_id: input.order_id}}
  billing:
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id}
runtime:
  operations:
    warehouse.ship: {delivery: at_least_once, retry_window: 1h}
    delivery.complete: {delivery: at_least_once, retry_window: 1h}
    billing.charge: {retry_window: 1h}
