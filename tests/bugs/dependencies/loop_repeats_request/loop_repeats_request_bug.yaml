# The request lacks the parcel, so the second parcel's call is a repeat, and it gets no label.
# expect shop.ship/recoverability: not_proven
# expected failure: The iterations of a loop can send one request or message, and a `required` step is still proven for each element
topics:
  packed: {fields: {order_id: string, parcels: {list_of: unique}}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    operations:
      ship:
        subscribe: packed
        steps:
          - for_each: input.parcels
            as: parcel
            steps: {call: labels.buy, values: {order_id: input.order_id}, required: true}
  labels:
    operations:
      buy:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: carrier, key: input.order_id}
runtime:
  operations:
    shop.ship: {delivery: at_least_once}
