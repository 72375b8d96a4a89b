# The sweeper is declared to start up to two days after the request.
# expect dispatch.tender/idempotency: disproven
# expect carrier/once_per: disproven
externals:
  carrier: {idempotency: by_key, retention: 24h, once_per: load_id}
services:
  dispatch:
    tables:
      tenders: {key: load_id, columns: {status: [pending, sent]}, initial: absent}
    operations:
      tender:
        request: {fields: {load_id: string}, identity: load_id}
        steps:
          - {insert: tenders, key: input.load_id, values: {status: pending}, on_conflict: ignore}
          - {call: carrier, key: input.load_id, on_timeout: {return: accepted}}
          - {update: tenders, key: input.load_id, set: {status: sent}}
      sweep:
        poll: {table: tenders, where: row.status == pending and expired()}
        steps:
          - {call: carrier, key: input.load_id}
          - {update: tenders, key: input.load_id, set: {status: sent}}
runtime:
  operations:
    dispatch.tender: {routing: round_robin, retry_window: 1h}
    dispatch.sweep: {routing: round_robin, start_delay: 2d, retry_window: 1h}
