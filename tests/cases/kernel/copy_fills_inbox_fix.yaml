# A job without a row returns before it fills the inbox.
# expect exports.start/recoverability: proven
topics:
  export_jobs: {fields: {export_id: string}, identity: export_id}
services:
  scheduler:
    operations:
      trigger:
        request: {fields: {export_id: string}, identity: export_id}
        steps:
          - {publish: export_jobs, values: {export_id: input.export_id}}
  exports:
    tables:
      exports: {key: export_id, columns: {status: [new, queued, done]}, initial: absent}
      inbox: {key: export_id, initial: absent, bookkeeping: true}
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
          - {read: exports, key: input.export_id, as: export}
          - {if: not exists(export), then: {return: ok}}
          - transaction:
              - {insert: inbox, key: input.export_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: exports, key: input.export_id, set: {status: done}}
runtime:
  operations:
    exports.start: {routing: round_robin}
    exports.run: {delivery: at_least_once, routing: round_robin}
