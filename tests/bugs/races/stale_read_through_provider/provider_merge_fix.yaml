# The row is locked from the read to the write.
# expect shop.add/race_freedom: proven
externals:
  pricing: {idempotency: read_only}
services:
  shop:
    tables:
      carts:
        key: cart_id
        columns: {content: string}
        initial: present
      inbox: {key: request_id, initial: absent, bookkeeping: true}
    operations:
      add:
        request:
          fields: {request_id: string, cart_id: string, sku: string}
          identity: request_id
        steps:
        - transaction:
          - {read: carts, key: input.cart_id, for_update: true, as: cart}
          - call: pricing
            key: input.cart_id
            values: {content: cart.content, sku: input.sku}
            as: priced
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - update: carts
              key: input.cart_id
              set: {content: priced.content}
runtime:
  operations:
    shop.add: {routing: round_robin}
