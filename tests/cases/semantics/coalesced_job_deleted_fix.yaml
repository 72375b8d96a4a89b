# Each edit increments the version of the job, which is deleted only if that is unchanged.
# expect catalog.sync/race_freedom: proven
externals:
  index: {idempotency: overwrite}
services:
  catalog:
    tables:
      products: {key: sku, columns: {title: string, version: int}, initial: present}
      jobs: {key: sku, columns: {version: int}, initial: absent, bookkeeping: true}
    operations:
      edit:
        request: {fields: {sku: string, version: sequence, title: string}, identity: version}
        steps:
          - transaction:
              - {update: products, key: input.sku, where: row.version < input.version, set: {title: input.title, version: input.version}, as: is_changed}
              - {if: is_changed, then: {insert: jobs, key: input.sku, values: {version: 0}, on_conflict: update, set: {version: row.version + 1}}}
      sync:
        poll: {table: jobs, identity: version}
        steps:
          - {read: products, key: input.sku, as: product}
          - {call: index, key: input.sku, values: {title: product.title}}
          - {delete: jobs, key: input.sku, where: row.version == input.version}
runtime:
  externals: {index: {late_calls: excluded}}
  operations:
    catalog.edit: {routing: round_robin}
    catalog.sync: {routing: single_member, pool: one}
  pools:
    one: {concurrency: 1, handoff: exclusive}
