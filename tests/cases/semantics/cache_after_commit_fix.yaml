# One lock encloses the write and the call.
# expect catalog.rename/race_freedom: proven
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
          - lock: product
            key: input.product_id
            lifetime: session
            steps:
              - {update: products, key: input.product_id, set: {title: input.title}}
              - {call: cache, key: input.product_id, values: {text: input.title}}
runtime:
  externals:
    cache: {late_calls: excluded}
  services:
    catalog: {connection_loss: excluded}
  operations:
    catalog.rename: {routing: round_robin}
