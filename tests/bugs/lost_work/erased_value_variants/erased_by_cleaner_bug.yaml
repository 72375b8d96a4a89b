# The handler marks the cart, a poller deletes marked carts, and the retry sends null.
# expect shop.check_out/recoverability: not_proven
externals:
  warehouse: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      carts: {key: cart_id, columns: {sku: string, is_closed: bool}, initial: {is_closed: false}}
    operations:
      check_out:
        request: {fields: {cart_id: string}, identity: cart_id}
        steps:
          - {read: carts, key: input.cart_id, as: cart}
          - {update: carts, key: input.cart_id, set: {is_closed: true}}
          - {call: warehouse, key: input.cart_id, values: {sku: cart.sku}}
      clear:
        poll: {table: carts, where: row.is_closed}
        steps: {delete: carts, key: input.cart_id}
