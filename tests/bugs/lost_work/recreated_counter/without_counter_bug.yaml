# After a crash, each retry conflicts with its own entry. Nothing counts the attempts of a job.
# expect ledger.post/recoverability: disproven
services:
  ledger:
    tables:
      jobs: {key: id, columns: {attempts: int}, initial: absent, bookkeeping: true}
      entries: {key: id, initial: absent}
    operations:
      post:
        request: {fields: {id: string}, identity: id}
        steps:
        - {insert: jobs, key: fresh(), values: {attempts: 0}}
        - {insert: entries, key: input.id}
      bump:
        request: {fields: {id: string, job: string}, identity: id}
        steps:
        - {update: jobs, key: input.job, where: row.attempts < 3, set: {attempts: 1}}
runtime:
  operations:
    ledger.post: {routing: round_robin}
    ledger.bump: {routing: round_robin}
