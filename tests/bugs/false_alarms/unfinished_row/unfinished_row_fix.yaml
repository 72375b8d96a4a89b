# One poller passes the row on to another, which finishes it.
# expect trips.start/invariants: proven
externals:
  carrier: {idempotency: by_key}
services:
  trips:
    tables:
      sagas: {key: id, columns: {stage: [waiting, done, undoing, undone]}, initial: absent, final_state: 'row.stage in (done, undone)'}
    operations:
      start:
        request: {fields: {id: string}, identity: id}
        steps: {insert: sagas, key: input.id, values: {stage: waiting}, on_conflict: ignore}
      finish:
        poll: {table: sagas, where: row.stage == waiting}
        steps: {update: sagas, key: input.id, where: row.stage == waiting, set: {stage: done}}
      expire:
        poll: {table: sagas, where: row.stage == waiting and expired()}
        steps: {update: sagas, key: input.id, where: row.stage == waiting, set: {stage: undoing}}
      undo:
        poll: {table: sagas, where: row.stage == undoing}
        steps:
          - {call: carrier, key: input.id}
          - {update: sagas, key: input.id, where: row.stage == undoing, set: {stage: undone}}
