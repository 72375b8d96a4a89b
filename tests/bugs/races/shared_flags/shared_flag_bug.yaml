# Two concurrent exports share one busy flag. The first to finish clears it for both, and a purge then runs.
# expect exports.export/race_freedom: not_proven
externals:
  storage: {idempotency: by_key}
services:
  exports:
    tables:
      datasets:
        key: [dataset_id]
        columns: {is_busy: bool, is_purged: bool}
        initial: {is_busy: false, is_purged: false}
    operations:
      export:
        request:
          fields: {request_id: string, dataset_id: string}
          identity: [request_id]
        steps:
        - update: datasets
          key: input.dataset_id
          where: not row.is_purged
          set: {is_busy: true}
          as: is_live
          bookkeeping: true
        - if: is_live
          then:
          - {call: storage, key: input.request_id}
          - update: datasets
            key: input.dataset_id
            set: {is_busy: false}
            bookkeeping: true
      purge:
        request:
          fields: {dataset_id: string}
          identity: [dataset_id]
        steps:
        - update: datasets
          key: input.dataset_id
          where: not row.is_busy
          set: {is_purged: true}
runtime:
  operations:
    exports.export: {routing: round_robin}
    exports.purge: {routing: round_robin}
