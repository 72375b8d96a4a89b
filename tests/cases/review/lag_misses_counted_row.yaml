# The counter can have a row in spite of `initial: absent`. A replica that misses it skips the limit.
# expect quota.take/race_freedom: not_proven
services:
  quota:
    tables:
      counters: {key: user_id, columns: {used: int}, initial: absent}
    operations:
      take:
        request: {fields: {request_id: string, user_id: string}, identity: request_id}
        steps:
          - {read: counters, key: input.user_id, lagging: true, as: counter}
          - {if: exists(counter) and counter.used >= 5, then: {return: refused}}
          - {insert: counters, key: input.user_id, values: {used: 1}, on_conflict: update, set: {used: row.used + 1}}
