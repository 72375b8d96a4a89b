# The subscriber raises `bounds.items`, and the topic has a publisher.
# expect labels.buy/idempotency: proven
# expected failure: `bounds: {items: 3}` on a subscriber crashes the run, and blocks a whole project
topics:
  packed: {fields: {order_id: string, parcels: {list_of: string}}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  packing:
    operations:
      pack:
        request: {fields: {order_id: string, parcels: {list_of: string}}, identity: order_id}
        steps:
          - {publish: packed, values: {order_id: input.order_id, parcels: input.parcels}}
  labels:
    operations:
      buy:
        subscribe: packed
        bounds: {items: 3}
        steps:
          - for_each: input.parcels
            as: parcel
            steps:
              - {call: carrier, key: [input.order_id, parcel]}
runtime:
  operations:
    labels.buy: {delivery: at_least_once}
