# The only subscriber of a topic without a publisher in the model raises `bounds.items`.
topics:
  packed: {fields: {order_id: string, parcels: {list_of: unique}}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  labels:
    operations:
      buy:
        subscribe: packed
        bounds: {items: 3}
        steps:
          - for_each: input.parcels
            as: parcel
            steps: {call: carrier, key: [input.order_id, parcel]}
runtime:
  operations:
    labels.buy: {delivery: at_least_once}
