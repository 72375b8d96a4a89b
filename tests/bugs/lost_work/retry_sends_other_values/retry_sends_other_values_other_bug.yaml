# The cart is deleted, and a crash precedes the insert. The retry finds no cart, and creates a
# shipment with no goods and no address.
# expect shop.check_out/recoverability: not_proven
# expected failure: A retry that does the remaining step with destroyed data counts as recovered
services:
  shop:
    tables:
      carts: {key: cart_id, columns: {sku: string, address: string}, initial: present}
      shipments: {key: cart_id, columns: {sku: string, address: string}, initial: absent}
    operations:
      check_out:
        request: {fields: {cart_id: string}, identity: cart_id}
        steps:
          - {read: carts, key: input.cart_id, as: cart}
          - {delete: carts, key: input.cart_id}
          - {insert: shipments, key: input.cart_id, values: {sku: cart.sku, address: cart.address}, on_conflict: ignore}
