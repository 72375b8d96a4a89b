# Each parcel publishes the same message, so a subscriber takes the second for a duplicate.
# expect shop.ship/recoverability: not_proven
# expected failure: The iterations of a loop can send one request or message, and a `required` step is still proven for each element
topics:
  packed: {fields: {order_id: string, parcels: {list_of: unique}}, identity: order_id}
  pickups: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    operations:
      ship:
        subscribe: packed
        steps:
          - for_each: input.parcels
            as: parcel
            steps: {publish: pickups, values: {order_id: input.order_id}, required: true}
runtime:
  operations:
    shop.ship: {delivery: at_least_once}
