# The cart is closed in the transaction that invoices it.
# expect shop.check_out/race_freedom: proven
services:
  shop:
    tables:
      carts: {key: cart_id, columns: {total: int, status: [open, closed]}, initial: present}
      items: {key: item_id}
      invoices: {key: cart_id, columns: {total: int}, initial: absent}
    operations:
      add:
        request: {fields: {item_id: string, cart_id: string}, identity: item_id}
        steps:
          - transaction:
              - {insert: items, key: input.item_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then: {update: carts, key: input.cart_id, where: row.status == open, set: {total: row.total + 1}}
      check_out:
        request: {fields: {cart_id: string}, identity: cart_id}
        steps:
          - transaction:
              - {read: carts, key: input.cart_id, for_update: true, as: cart}
              - {insert: invoices, key: input.cart_id, values: {total: cart.total}, on_conflict: ignore}
              - {update: carts, key: input.cart_id, set: {status: closed}}
runtime:
  operations:
    shop.add: {routing: round_robin}
    shop.check_out: {routing: round_robin}
