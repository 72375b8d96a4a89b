# One sender sends one identity for two inputs, after the provider key has expired.
# expect psp/once_per: disproven
topics:
  scans: {fields: {parcel_id: string}, identity: parcel_id}
externals:
  psp: {idempotency: by_key, retention: 24h, once_per: order_id}
services:
  delivery:
    tables:
      parcels: {key: parcel_id, columns: {order_id: string}, initial: present}
    operations:
      complete:
        subscribe: scans
        steps:
          - {read: parcels, key: input.parcel_id, as: parcel}
          - {call: billing.charge, values: {order_id: parcel.order_id}}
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
