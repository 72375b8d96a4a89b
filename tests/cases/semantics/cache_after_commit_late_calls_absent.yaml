# Whether the lock suffices depends on `late_calls`.
# expect catalog.rename/race_freedom: unknown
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
  services:
    catalog: {connection_loss: excluded}
  operations:
    catalog.rename: {routing: round_robin}
