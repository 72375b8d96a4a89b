# The subscriber can look up the payment before the publisher has made it, and then skips its work.
# expect shop.place/recoverability: not_proven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {a: bool, b: bool}, initial: {a: [false], b: [false]}}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {publish: placed, values: {order_id: input.order_id}}
          - {call: psp, key: input.order_id}
          - {update: orders, key: input.order_id, set: {a: true}}
      ship:
        subscribe: placed
        steps:
          - {lookup: psp, key: input.order_id, as: paid}
          - if: exists(paid)
            then:
              - {update: orders, key: input.order_id, set: {b: true}}
runtime:
  operations:
    shop.ship: {delivery: at_least_once}
