# An edit finds the job still queued, after the worker has read the title. The worker then deletes the job.
# expect catalog.sync/race_freedom: not_proven
externals:
  index: {idempotency: overwrite}
services:
  catalog:
    tables:
      products: {key: sku, columns: {title: string, version: int}, initial: present}
      jobs: {key: sku, initial: absent, bookkeeping: true}
    operations:
      edit:
        request: {fields: {sku: string, version: sequence, title: string}, identity: version}
        steps:
          - transaction:
              - {update: products, key: input.sku, where: row.version < input.version, set: {title: input.title, version: input.version}, as: is_changed}
              - {if: is_changed, then: {insert: jobs, key: input.sku, on_conflict: ignore}}
      sync:
        poll: {table: jobs}
        steps:
          - {read: products, key: input.sku, as: product}
          - {call: index, key: input.sku, values: {title: product.title}}
          - {delete: jobs, key: input.sku}
runtime:
  externals: {index: {late_calls: excluded}}
  operations:
    catalog.edit: {routing: round_robin}
    catalog.sync: {routing: single_member, pool: one}
  pools:
    one: {concurrency: 1, handoff: exclusive}
