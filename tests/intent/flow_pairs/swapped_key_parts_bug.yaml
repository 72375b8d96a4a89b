# Two services buy labels; the bug swaps the parts of one key.
# expect labels/once_per: disproven
topics:
  packed: {fields: {order_id: string, parcel_id: string}, identity: [order_id, parcel_id]}
externals:
  labels: {idempotency: by_key, once_per: [order_id, parcel_id]}
services:
  east:
    operations:
      buy: {subscribe: packed, steps: [{call: labels, key: [input.order_id, input.parcel_id]}]}
  west:
    operations:
      buy: {subscribe: packed, steps: [{call: labels, key: [input.parcel_id, input.order_id]}]}
runtime:
  operations:
    east.buy: {delivery: at_least_once}
    west.buy: {delivery: at_least_once}
