# Each retry inserts another job, under the next number.
# The labels are model-labelled.
# expect ledger.post/recoverability: not_proven
services:
  ledger:
    tables:
      jobs: {key: id, columns: {attempts: int}, initial: absent, bookkeeping: true}
      numbers: {key: name, columns: {last: int}, initial: {last: 0}, bookkeeping: true}
      entries: {key: id, initial: absent}
    operations:
      post:
        request: {fields: {id: string}, identity: id}
        steps:
        - {update: numbers, key: jobs, set: {last: row.last + 1}}
        - {read: numbers, key: jobs, as: number}
        - {insert: jobs, key: number.last, values: {attempts: 0}, on_conflict: ignore}
        - {insert: entries, key: input.id}
      bump:
        request: {fields: {id: string, job: int}, identity: id}
        steps:
        - {update: jobs, key: input.job, where: row.attempts < 3, set: {attempts: row.attempts + 1}}
runtime:
  operations:
    ledger.post: {routing: round_robin}
    ledger.bump: {routing: round_robin}
