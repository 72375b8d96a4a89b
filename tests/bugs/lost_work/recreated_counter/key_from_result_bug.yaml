# Each retry inserts another job, under an id that a provider returns.
# The labels are model-labelled.
# expect ledger.post/recoverability: not_proven
externals:
  ids: {idempotency: none, once_per: step, unique_results: id}
services:
  ledger:
    tables:
      jobs: {key: id, columns: {attempts: int}, initial: absent, bookkeeping: true}
      entries: {key: id, initial: absent}
    operations:
      post:
        request: {fields: {id: string}, identity: id}
        steps:
        - {call: ids, as: job, bookkeeping: true}
        - {insert: jobs, key: job.id, values: {attempts: 0}}
        - {insert: entries, key: input.id}
      bump:
        request: {fields: {id: string, job: string}, identity: id}
        steps:
        - {update: jobs, key: input.job, where: row.attempts < 3, set: {attempts: row.attempts + 1}}
runtime:
  operations:
    ledger.post: {routing: round_robin}
    ledger.bump: {routing: round_robin}
