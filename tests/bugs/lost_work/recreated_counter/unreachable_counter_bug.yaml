# No step can meet the counter that each retry inserts.
# The labels are model-labelled.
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
        - {insert: jobs, key: fresh(), values: {attempts: 0}, on_conflict: update, where: row.attempts < 3, set: {attempts: row.attempts + 1}}
        - {insert: entries, key: input.id}
runtime: {operations: {ledger.post: {routing: round_robin}}}
