# One shipping fee for an order, charged in a loop with the parcel in the key.
# expect psp/once_per: proven
topics:
  packed: {fields: {order_id: string, parcels: {list_of: unique}}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  fees:
    operations:
      pay: {subscribe: packed, steps: [{for_each: input.parcels, as: parcel, steps: [{call: psp, key: [input.order_id]}]}]}
runtime:
  operations:
    fees.pay: {delivery: at_least_once}
