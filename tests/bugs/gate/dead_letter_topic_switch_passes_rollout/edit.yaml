# The edit switches the dead letters of `dispatch.book`, and their consumer, to a new topic in one
# step. Each order that waits in `failed_orders`, or that the old release still puts there, is never
# booked.
# expect exit: 3
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  dead_orders: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key, once_per: order_id}
services:
  dispatch:
    operations:
      book:
        subscribe: {topic: orders, dead_letters: dead_orders}
        steps: {call: carrier, key: input.order_id}
      redrive:
        subscribe: dead_orders
        steps: {call: carrier, key: input.order_id}
runtime:
  operations:
    dispatch.book: {delivery: at_least_once}
    dispatch.redrive: {delivery: at_least_once}
