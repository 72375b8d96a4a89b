# A reader fills the cache with the old price between the invalidation and the write.
# expect shop.set_price/race_freedom: not_proven
services:
  shop:
    tables:
      products: {key: sku, columns: {price: int}, initial: present}
      cache: {key: sku, columns: {price: int}}
    operations:
      set_price:
        request: {fields: {request_id: string, sku: string, price: int}, identity: request_id}
        steps:
          - {delete: cache, key: input.sku}
          - {update: products, key: input.sku, set: {price: input.price}}
        requires: {idempotency: false}
      get:
        request: {fields: {request_id: string, sku: string}, identity: request_id}
        steps:
          - transaction:
            - {read: products, key: input.sku, for_update: true, as: p}
            - {insert: cache, key: input.sku, values: {price: p.price}, on_conflict: update}
        requires: {idempotency: false}
