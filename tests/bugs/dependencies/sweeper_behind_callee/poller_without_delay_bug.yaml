# A poller without a delay books a pending load under its own key, while the request books it too.
# expect dispatch.tender/idempotency: not_proven
externals:
  carrier: {idempotency: by_key}
services:
  dispatch:
    tables:
      tenders: {key: load_id, columns: {status: [pending, sent]}, initial: absent}
    operations:
      tender:
        request: {fields: {load_id: string}, identity: load_id}
        steps:
          - {call: dispatch.record, values: {load_id: input.load_id}}
          - {call: carrier, key: input.load_id}
          - {call: dispatch.finish, values: {load_id: input.load_id}}
      record:
        request: {fields: {load_id: string}, identity: load_id}
        steps: {insert: tenders, key: input.load_id, values: {status: pending}, on_conflict: ignore}
      finish:
        request: {fields: {load_id: string}, identity: load_id}
        steps: {update: tenders, key: input.load_id, set: {status: sent}}
      sweep:
        poll: {table: tenders, where: row.status == pending}
        steps:
          - {call: carrier, key: [sweep, input.load_id]}
          - {update: tenders, key: input.load_id, set: {status: sent}}
runtime:
  operations:
    dispatch.tender: {routing: round_robin}
    dispatch.sweep: {routing: round_robin}
