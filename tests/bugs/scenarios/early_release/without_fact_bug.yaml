# The timer fires while `drive` is reserving. The release finds no row, and the late reservation stays for ever.
# expect depot.release/recoverability: not_proven
services:
  depot:
    tables:
      holds: {key: id, columns: {is_released: bool}, initial: absent}
    operations:
      reserve:
        request: {fields: {id: string}, identity: id}
        steps: {insert: holds, key: input.id, values: {is_released: false}, on_conflict: ignore}
      release:
        request: {fields: {id: string}, identity: id}
        steps: {update: holds, key: input.id, set: {is_released: true}}
  trips:
    tables:
      sagas: {key: id, columns: {stage: [waiting, done, undoing, undone]}, initial: absent}
    operations:
      start:
        request: {fields: {id: string}, identity: id}
        steps: {insert: sagas, key: input.id, values: {stage: waiting}, on_conflict: ignore}
      drive:
        poll: {table: sagas, where: row.stage == waiting, abandoned: 'row.stage in (undoing, undone)'}
        steps:
          - {call: depot.reserve, values: {id: input.id}}
          - {update: sagas, key: input.id, where: row.stage == waiting, set: {stage: done}}
      expire:
        poll: {table: sagas, where: row.stage == waiting and expired()}
        steps: {update: sagas, key: input.id, where: row.stage == waiting, set: {stage: undoing}}
      undo:
        poll: {table: sagas, where: row.stage == undoing}
        steps:
          - {call: depot.release, values: {id: input.id}}
          - {update: sagas, key: input.id, where: row.stage == undoing, set: {stage: undone}}
runtime:
  operations:
    depot.reserve: {routing: round_robin}
    depot.release: {routing: round_robin}
