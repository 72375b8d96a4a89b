# expect shop.fulfill/idempotency: proven
# expect shop.fulfill/recoverability: proven
# expect shop.fulfill/race_freedom: proven
# The consumer of a dead letter does all of the work.
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  dead_orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id}
  carrier: {idempotency: by_key, once_per: order_id}
services:
  shop:
    operations:
      fulfill:
        subscribe: {topic: orders, dead_letters: dead_orders}
        steps:
          - {call: psp, key: input.order_id}
          - {call: carrier, key: input.order_id}
      settle:
        subscribe: dead_orders
        steps:
          - {call: psp, key: input.order_id}
          - {call: carrier, key: input.order_id}
runtime:
  operations:
    shop.fulfill: {delivery: at_least_once}
    shop.settle: {delivery: at_least_once}
