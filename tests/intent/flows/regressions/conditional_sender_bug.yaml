# One sender sends one identity for two inputs, after the provider key has expired.
# expect psp/once_per: disproven
topics:
  scans: {fields: {scan_id: string, order_id: string}, identity: scan_id}
externals:
  psp: {idempotency: by_key, retention: 24h, once_per: order_id}
services:
  delivery:
    tables:
      orders: {key: order_id, columns: {cash_on_delivery: bool}, initial: present}
    operations:
      complete:
        subscribe: scans
        steps:
          - {read: orders, key: input.order_id, as: order}
          - if: order.cash_on_delivery
            then: {call: billing.charge, values: {order_id: input.order_id}}
  billing:
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id}
runtime:
  operations:
    delivery.complete: {delivery: at_least_once, retry_window: 1h}
    billing.charge: {retry_window: 1h}
