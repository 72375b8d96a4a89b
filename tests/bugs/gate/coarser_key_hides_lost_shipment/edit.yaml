# expect exit: 3
# expected failure: A coarser `idempotency` key switches off `key-collision`, and is no weakening
topics:
  orders: {fields: {order_id: string, customer_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    operations:
      place:
        subscribe: orders
        requires: {idempotency: {key: customer_id}}
        steps:
          - {call: carrier, key: input.customer_id, values: {order_id: input.order_id}, required: true}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
