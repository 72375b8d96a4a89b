# The control for: each parcel of an order publishes one charge, after the provider key has expired.
# expect psp/once_per: proven
topics:
  deliveries: {fields: {parcel_id: string, order_id: string}, identity: parcel_id}
  charges: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, retention: 24h, once_per: order_id}
services:
  delivery:
    tables:
      billed: {key: order_id, initial: absent}
    operations:
      complete:
        subscribe: deliveries
        steps:
          - transaction:
              - {insert: billed, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: charges, outbox: events, values: {order_id: input.order_id}}}
  billing:
    operations:
      charge:
        subscribe: charges
        steps:
          - {call: psp, key: input.order_id}
runtime:
  operations:
    delivery.complete: {delivery: at_least_once, retry_window: 1h}
    billing.charge: {delivery: at_least_once, retry_window: 1h}
