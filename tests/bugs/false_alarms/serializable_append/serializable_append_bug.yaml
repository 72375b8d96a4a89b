# Correct: of two serializable transactions that both find no row and both insert one, one aborts.
# The `lookup` only keeps the rules from applying.
# expect ledger.post/idempotency: proven
# expected failure: The search lets two serializable transactions commit a conflict in both directions on a `unique: false` table
topics:
  payments: {fields: {event_id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  ledger:
    tables:
      entries: {key: event_id, unique: false}
    operations:
      post:
        subscribe: payments
        steps:
          - {lookup: psp, key: input.event_id}
          - isolation: serializable
            transaction:
              - {read: entries, key: input.event_id, as: seen}
              - {if: not exists(seen), then: {insert: entries, key: input.event_id}}
runtime:
  operations:
    ledger.post: {delivery: at_least_once, routing: round_robin}
