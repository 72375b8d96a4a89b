# The flag is cleared only for the version that was sent.
# expect catalog.sync/race_freedom: proven
externals:
  index: {idempotency: overwrite}
services:
  catalog:
    tables:
      products: {key: sku, columns: {title: string, version: int, is_dirty: bool}}
    operations:
      edit:
        request: {fields: {sku: string, version: sequence, title: string}, identity: version}
        steps: {update: products, key: input.sku, where: row.version < input.version, set: {title: input.title, version: input.version, is_dirty: true}}
      sync:
        poll: {table: products, where: row.is_dirty, identity: version}
        steps:
          - transaction:
              - {read: products, key: input.sku, for_update: true, as: product}
              - {call: index, key: input.sku, values: {title: product.title}}
          - {update: products, key: input.sku, where: row.version == product.version, set: {is_dirty: false}, bookkeeping: true}
runtime:
  externals:
    index: {late_calls: excluded}
  operations:
    catalog.edit: {routing: round_robin}
    catalog.sync: {routing: single_member, pool: one}
  pools:
    one: {concurrency: 1, handoff: exclusive}
