# Each retry inserts another job, sets its counter, and then conflicts.
# expect ledger.post/recoverability: not_proven
services:
  ledger:
    tables:
      jobs:
        key: id
        columns:
          attempts: {optional: int}
        initial: absent
        bookkeeping: true
      entries: {key: id, initial: absent}
    operations:
      post:
        request:
          fields: {id: string}
          identity: id
        steps:
        - let: {k: fresh()}
        - {insert: jobs, key: k}
        - update: jobs
          key: k
          set: {attempts: 0}
        - {insert: entries, key: input.id}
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
