# The cache is cleared after the commit.
# expect shop.set_price/race_freedom: proven
services:
  shop:
    tables:
      products: {key: sku, columns: {price: int}, initial: present}
      cache: {key: sku, columns: {price: int}}
    operations:
      set_price:
        request: {fields: {request_id: string, sku: string, price: int}, identity: request_id}
        steps:
          - {update: products, key: input.sku, set: {price: input.price}}
          - {delete: cache, key: input.sku}
        requires: {idempotency: false}
      get:
        request: {fields: {request_id: string, sku: string}, identity: request_id}
        steps:
          - transaction:
            - {read: products, key: input.sku, for_update: true, as: p}
            - {insert: cache, key: input.sku, values: {price: p.price}, on_conflict: update}
        requires: {idempotency: false}
