# The same transaction, which a rule proves. With `--no-rules` it is unknown too.
# expect ledger.post/idempotency: proven
# expected failure: The search lets two serializable transactions commit a conflict in both directions on a `unique: false` table
topics:
  payments: {fields: {event_id: string}, identity: event_id}
services:
  ledger:
    tables:
      entries: {key: event_id, unique: false}
    operations:
      post:
        subscribe: payments
        steps:
          - isolation: serializable
            transaction:
              - {read: entries, key: input.event_id, as: seen}
              - {if: not exists(seen), then: {insert: entries, key: input.event_id}}
runtime:
  operations:
    ledger.post: {delivery: at_least_once, routing: round_robin}
