# A subscriber in another service raises `bounds.items`, and one in the publisher's service continues it.
# expect packing.pack/idempotency: proven
# expect labels.buy/idempotency: proven
# expect labels.buy/recoverability: proven
topics:
  packed: {fields: {order_id: string, parcels: {list_of: unique}}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  packing:
    tables:
      orders: {key: order_id, initial: absent}
    operations:
      pack:
        request: {fields: {order_id: string, parcels: {list_of: unique}}, identity: order_id}
        steps:
          - {publish: packed, values: {order_id: input.order_id, parcels: input.parcels}}
          - {insert: orders, key: input.order_id, on_conflict: ignore}
      record:
        subscribe: packed
        steps: {insert: orders, key: input.order_id, on_conflict: ignore}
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
    packing.record: {delivery: at_least_once}
