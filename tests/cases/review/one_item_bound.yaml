# Every parcel has the order's key, and the bound hides the second.
# expect labels.buy/recoverability: not_proven
externals:
  carrier: {idempotency: by_key}
services:
  labels:
    operations:
      buy:
        request: {fields: {order_id: string, parcels: {list_of: unique}}, identity: order_id}
        steps: {for_each: input.parcels, as: parcel, steps: {call: carrier, key: input.order_id, values: {parcel: parcel}}}
        bounds: {items: 1}
