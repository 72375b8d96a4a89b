# A cart is cleared by a subscriber before the retry of its charge.
# expect shop.charge/recoverability: not_proven
topics:
  checkouts:
    fields: {order_id: string, cart_id: string}
    identity: order_id
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      carts:
        key: cart_id
        columns: {total: int}
        initial: present
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      clear:
        subscribe: checkouts
        steps:
        - transaction:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - update: carts
              key: input.cart_id
              set: {total: 0}
      charge:
        subscribe: checkouts
        steps:
        - {read: carts, key: input.cart_id, as: cart}
        - call: psp
          key: input.order_id
          values: {amount: cart.total}
runtime:
  operations:
    shop.clear: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.charge: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
