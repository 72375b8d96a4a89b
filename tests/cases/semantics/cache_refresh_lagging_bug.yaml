# The second refresh reads an older title from a replica.
# expect catalog.refresh/race_freedom: disproven
externals:
  cache: {idempotency: overwrite}
services:
  catalog:
    tables:
      products: {key: product_id, columns: {title: string}, initial: present}
    operations:
      rename:
        request: {fields: {request_id: string, product_id: string, title: string}, identity: request_id}
        steps:
          - {update: products, key: input.product_id, set: {title: input.title}}
      refresh:
        request: {fields: {request_id: string, product_id: string}, identity: request_id}
        steps:
          - lock: product
            key: input.product_id
            lifetime: session
            steps:
              - {read: products, key: input.product_id, as: product, lagging: true}
              - {call: cache, key: input.product_id, values: {text: product.title}}
runtime:
  externals:
    cache: {late_calls: excluded}
  services:
    catalog: {connection_loss: excluded}
  operations:
    catalog.rename: {routing: round_robin}
    catalog.refresh: {routing: round_robin}
