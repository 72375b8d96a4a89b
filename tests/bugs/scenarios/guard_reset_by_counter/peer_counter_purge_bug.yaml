# After five strikes a peer deletes the row, which is the guard of `start`.
# expect b.start/idempotency: not_proven
topics:
  fees: {fields: {id: string}, identity: id}
services:
  b:
    tables:
      jobs: {key: id, columns: {tries: int}, initial: absent}
    operations:
      start:
        request: {fields: {id: string}, identity: id}
        steps:
          transaction:
            - {insert: jobs, key: input.id, values: {tries: 0}, on_conflict: ignore, as: won}
            - {if: won, then: {publish: fees, outbox: o, values: {id: fresh()}}}
      strike:
        request: {fields: {strike_id: string, id: string}, identity: strike_id}
        steps:
          transaction:
            - {update: jobs, key: input.id, set: {tries: row.tries + 1}}
            - {delete: jobs, key: input.id, where: row.tries >= 9}
