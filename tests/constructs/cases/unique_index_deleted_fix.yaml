# expect carts.check_out/idempotency: proven
# expect carts.check_out/recoverability: proven
# One index serves every step, so rows may exist at the start, and be deleted.
topics:
  checked_out: {fields: {cart_id: string}, identity: cart_id}
services:
  carts:
    tables:
      carts: {key: cart_id, columns: {token: string}, unique_indexes: {by_token: token}}
    operations:
      check_out:
        request: {fields: {token: string}, identity: token}
        steps:
          - transaction:
              - {read: carts, index: by_token, key: input.token, as: cart}
              - {delete: carts, key: cart.cart_id, as: is_deleted}
              - {if: is_deleted, then: {publish: checked_out, outbox: events, values: {cart_id: cart.cart_id}}}
