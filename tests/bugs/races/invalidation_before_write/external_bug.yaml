# A reader fills the cache with the old price between the invalidation and the write.
# expect shop.set_price/race_freedom: not_proven
externals: {cache: {idempotency: overwrite}}
services:
  shop:
    tables:
      products: {key: sku, columns: {price: int}, initial: present}
    operations:
      set_price:
        request: {fields: {request_id: string, sku: string, price: int}, identity: request_id}
        steps:
          - {call: cache, key: input.sku, values: {value: null}}
          - {update: products, key: input.sku, set: {price: input.price}}
        requires: {idempotency: false}
      get:
        request: {fields: {request_id: string, sku: string}, identity: request_id}
        steps:
          - transaction:
            - {read: products, key: input.sku, for_update: true, as: p}
            - {call: cache, key: input.sku, values: {value: p.price}}
        requires: {idempotency: false}
runtime: {externals: {cache: {late_calls: excluded}}, services: {shop: {connection_loss: excluded}}}
