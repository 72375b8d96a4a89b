# Each retry inserts another job, and the provider refuses its other values.
# expect ledger.post/recoverability: not_proven
services:
  ledger:
    tables:
      jobs:
        key: id
        columns: {attempts: int}
        initial: absent
        bookkeeping: true
      entries: {key: id, initial: absent}
    operations:
      post:
        request:
          fields: {id: string}
          identity: id
        steps:
        - insert: jobs
          key: fresh()
          values: {attempts: 0}
        - call: psp
          key: input.id
          values: {v: fresh()}
      bump:
        request:
          fields: {id: string, job: string}
          identity: id
        steps:
        - update: jobs
          key: input.job
          where: row.attempts < 3
          set: {attempts: row.attempts + 1}
runtime:
  operations:
    ledger.post: {routing: round_robin}
    ledger.bump: {routing: round_robin}
externals:
  psp: {idempotency: by_key, on_mismatch: fail}
