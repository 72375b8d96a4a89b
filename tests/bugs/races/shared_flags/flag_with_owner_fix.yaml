# The row stores the input that uses it.
# expect exports.export/race_freedom: proven
externals:
  storage: {idempotency: by_key}
services:
  exports:
    tables:
      datasets:
        key: [dataset_id]
        columns:
          owner: {optional: string}
          is_purged: bool
        initial: {owner: null, is_purged: false}
    operations:
      export:
        request:
          fields: {request_id: string, dataset_id: string}
          identity: [request_id]
        steps:
        - update: datasets
          key: input.dataset_id
          where: not row.is_purged and (row.owner == null or row.owner == input.request_id)
          set: {owner: input.request_id}
          as: is_live
          bookkeeping: true
        - if: is_live
          then:
          - {call: storage, key: input.request_id}
          - update: datasets
            key: input.dataset_id
            set: {owner: null}
            bookkeeping: true
            where: row.owner == input.request_id
      purge:
        request:
          fields: {dataset_id: string}
          identity: [dataset_id]
        steps:
        - update: datasets
          key: input.dataset_id
          where: row.owner == null
          set: {is_purged: true}
runtime:
  operations:
    exports.export: {routing: round_robin}
    exports.purge: {routing: round_robin}
