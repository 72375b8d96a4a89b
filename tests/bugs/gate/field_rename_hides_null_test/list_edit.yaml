# expect exit: 3
# expected failure: Renaming a field hides the loss of its last test for `null`
topics:
  orders: {fields: {order_id: string, items: {list_of: {sku: string, count: int}, key: sku}}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    operations:
      place:
        subscribe: orders
        steps:
          - for_each: input.items
            as: line
            steps: {call: carrier, key: [input.order_id, line.sku], values: {count: line.count}}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
