# A cart is deleted by one subscriber before the other ships it.
# expect shop.ship/recoverability: not_proven
topics:
  checkouts:
    fields: {order_id: string}
    identity: order_id
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      carts: {key: order_id, initial: present}
    operations:
      clear:
        subscribe: checkouts
        steps:
        - {delete: carts, key: input.order_id}
      ship:
        subscribe: checkouts
        steps:
        - {read: carts, key: input.order_id, as: cart}
        - if: exists(cart)
          then:
          - {call: carrier, key: input.order_id}
runtime:
  operations:
    shop.clear: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.ship: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
