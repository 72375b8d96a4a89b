# The cart is closed after the call, and a poller deletes closed carts.
# expect shop.check_out/recoverability: proven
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
          - {if: not exists(cart), then: {return: ok}}
          - {call: warehouse, key: input.cart_id, values: {sku: cart.sku}}
          - {update: carts, key: input.cart_id, set: {is_closed: true}, bookkeeping: true}
      clear:
        poll: {table: carts, where: row.is_closed}
        steps: {delete: carts, key: input.cart_id}
