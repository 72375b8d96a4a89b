# expect exit: 3
# expected failure: A new external that replaces two is compared with only the first
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  gateway: {idempotency: by_key}
services:
  shop:
    operations:
      book:
        subscribe: orders
        steps: {call: gateway, key: [book, input.order_id]}
      place:
        subscribe: orders
        steps: {call: gateway, key: [charge, input.order_id]}
runtime:
  operations:
    shop.book: {delivery: at_least_once}
    shop.place: {delivery: at_least_once, retry_window: 4d}
