# The edit deletes `bounds: {items: 3}`, so the default of 2 applies again.
# expect exit: 3
topics:
  orders: {fields: {order_id: string, parcels: {list_of: unique}}, identity: order_id}
externals:
  carrier: {idempotency: by_key, once_per: step}
services:
  labels:
    operations:
      buy:
        subscribe: orders
        steps:
          - for_each: input.parcels
            as: parcel
            steps: {call: carrier, key: [input.order_id, parcel]}
runtime:
  operations:
    labels.buy: {delivery: at_least_once}
