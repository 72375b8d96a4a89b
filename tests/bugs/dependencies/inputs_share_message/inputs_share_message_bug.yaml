# Each parcel needs its own label, but the message names only the order. The second parcel's message counts as a
# duplicate, and that parcel is never shipped.
# expect warehouse.pack/recoverability: not_proven
# expected failure: Inputs share message
topics:
  packed_parcels: {fields: {parcel_id: string, order_id: string}, identity: parcel_id}
  label_requests: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  warehouse:
    operations:
      pack:
        subscribe: packed_parcels
        steps: {publish: label_requests, values: {order_id: input.order_id}, required: true}
  labels:
    operations:
      buy:
        subscribe: label_requests
        steps: {call: carrier, key: input.order_id, required: true}
runtime:
  operations:
    warehouse.pack: {delivery: at_least_once}
    labels.buy: {delivery: at_least_once}
