# expect exit: 0
topics:
  export_jobs: {fields: {export_id: string}, identity: export_id}
externals:
  catalog: {idempotency: read_only}
  storage: {idempotency: by_key}
  vault: {idempotency: none}
services:
  exports:
    tables:
      exports: {key: export_id, columns: {status: [new, queued, done]}, initial: absent}
    operations:
      start:
        request: {fields: {export_id: string}, identity: export_id}
        steps:
          - {insert: exports, key: input.export_id, values: {status: new}, on_conflict: ignore}
          - {publish: export_jobs, values: {export_id: input.export_id}}
          - {update: exports, key: input.export_id, where: row.status == new, set: {status: queued}, bookkeeping: true}
      run:
        subscribe: export_jobs
        steps:
          - {call: catalog, as: entry}
          - if: entry.alias == input.export_id
            then: {call: vault}
            else: {call: storage, key: input.export_id}
          - {update: exports, key: input.export_id, set: {status: done}}
runtime:
  operations:
    exports.start: {routing: round_robin}
    exports.run: {delivery: at_least_once, routing: round_robin}
