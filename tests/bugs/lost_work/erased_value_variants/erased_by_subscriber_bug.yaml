# The handler publishes, a subscriber deletes the cart, and the retry sends null.
# expect shop.check_out/recoverability: not_proven
topics:
  done: {fields: {cart_id: string}, identity: cart_id}
externals:
  warehouse: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      carts: {key: cart_id, columns: {sku: string}, initial: present}
    operations:
      check_out:
        request: {fields: {cart_id: string}, identity: cart_id}
        steps:
          - {read: carts, key: input.cart_id, as: cart}
          - {publish: done, values: {cart_id: input.cart_id}}
          - {call: warehouse, key: input.cart_id, values: {sku: cart.sku}}
      clear:
        subscribe: done
        steps: {delete: carts, key: input.cart_id}
runtime:
  operations:
    shop.clear: {delivery: at_least_once, early_inputs: excluded}
