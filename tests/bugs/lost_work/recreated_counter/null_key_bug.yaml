# Each retry inserts another job, and then fails on a key that is null.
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
        - {read: entries, key: input.id, as: e}
        - if: not exists(e)
          then:
            let: {k: input.id}
        - {insert: entries, key: k, on_conflict: ignore}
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
