# The handler publishes, a subscriber deletes the cart, and the retry finds nothing to do.
# expect shop.check_out/recoverability: not_proven
topics:
  done: {fields: {cart_id: string}, identity: cart_id}
externals:
  warehouse: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      carts: {key: cart_id, initial: present}
    operations:
      check_out:
        request: {fields: {cart_id: string}, identity: cart_id}
        steps:
          - {read: carts, key: input.cart_id, as: cart}
          - {if: not exists(cart), then: {return: ok}}
          - {publish: done, values: {cart_id: input.cart_id}, bookkeeping: true}
          - {call: warehouse, key: input.cart_id}
      clear:
        subscribe: done
        steps: {delete: carts, key: input.cart_id}
runtime:
  operations:
    shop.clear: {delivery: at_least_once, early_inputs: excluded}
