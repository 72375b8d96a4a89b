# The request books through a callee, and the sweeper directly, under its own key.
# expect dispatch.tender/idempotency: not_proven
# expected failure: "A sweeper with a key of its own" is proven if the request writes its row through callees
externals:
  carrier: {idempotency: by_key}
services:
  gateway:
    operations:
      book:
        request: {fields: {load_id: string}, identity: load_id}
        steps: {call: carrier, key: input.load_id}
  dispatch:
    tables:
      tenders: {key: load_id, columns: {status: [pending, sent]}, initial: absent}
    operations:
      tender:
        request: {fields: {load_id: string}, identity: load_id}
        steps:
          - {insert: tenders, key: input.load_id, values: {status: pending}, on_conflict: ignore}
          - {call: gateway.book, values: {load_id: input.load_id}}
          - {update: tenders, key: input.load_id, set: {status: sent}}
      sweep:
        poll: {table: tenders, where: row.status == pending and expired()}
        steps:
          - {call: carrier, key: [sweep, input.load_id]}
          - {update: tenders, key: input.load_id, set: {status: sent}}
runtime:
  operations:
    dispatch.tender: {routing: round_robin}
    dispatch.sweep: {routing: round_robin}
