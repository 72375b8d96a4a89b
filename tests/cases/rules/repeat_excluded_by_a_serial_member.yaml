# Only concurrent attempts publish twice. Idempotency needs no fact, but excluding the repeat does.
# expect shop.announce/idempotency: proven
topics:
  events:
    fields: {id: string, key: string}
    identity: id
services:
  shop:
    tables:
      progress: {key: id, columns: {stage: [new, done]}, bookkeeping: true}
    operations:
      announce:
        request:
          fields: {id: string, key: string}
          identity: id
        steps:
          - isolation: read_committed
            transaction:
              - {read: progress, key: input.id, as: before}
              - {insert: progress, key: input.id, values: {stage: new}, on_conflict: ignore}
              - {read: progress, key: input.id, as: after}
              - if: after.stage == new and not (before.stage == new)
                then: {publish: events, values: {id: input.id, key: input.id}, outbox: out}
          - if: after.stage == new
            then: {return: accepted}
runtime:
  operations:
    shop.announce: {pool: serial, routing: {key: key}}
  pools:
    serial: {concurrency: 1, handoff: exclusive}
