# The cart is cleared last.
# expect shop.check_out/recoverability: proven
externals:
  warehouse: {idempotency: by_key, on_mismatch: replay}
services:
  carts:
    tables:
      carts: {key: cart_id, columns: {sku: string}}
    operations:
      get:
        request: {fields: {cart_id: string}, identity: cart_id}
        steps:
          - {read: carts, key: input.cart_id, as: cart}
          - {return: ok, values: {sku: cart.sku}}
      clear:
        request: {fields: {cart_id: string}, identity: cart_id}
        steps: {delete: carts, key: input.cart_id}
  shop:
    operations:
      check_out:
        request: {fields: {cart_id: string}, identity: cart_id}
        steps:
          - {call: carts.get, values: {cart_id: input.cart_id}, as: cart}
          - {call: warehouse, key: input.cart_id, values: {sku: cart.sku}}
          - {call: carts.clear, values: {cart_id: input.cart_id}}
