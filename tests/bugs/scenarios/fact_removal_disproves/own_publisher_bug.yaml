# A subscriber is the only publisher of its topic in the model, so its first message comes from outside.
# expect ledger.handle1/ordering: disproven
topics:
  topic1:
    fields: {id: string, key: string}
    identity: id
services:
  ledger:
    tables:
      loads:
        key: [key, id]
        columns: {weight: int}
        initial: absent
    operations:
      handle1:
        subscribe: topic1
        steps:
        - publish: topic1
          values: {id: input.id, key: input.key}
        - lock: entity
          key: input.key
          lifetime: session
          steps:
          - {read: loads, prefix: input.key, as: loaded}
          - if: loaded.count < 1
            then:
            - insert: loads
              key: [input.key, input.id]
              values: {weight: 1}
              on_conflict: ignore
        requires:
          idempotency: true
          ordering: {key: key}
runtime:
  operations:
    ledger.handle1: {delivery: at_least_once, pool: workers, routing: round_robin,
      after_failure: requeue, early_inputs: excluded, retry_window: unlimited}
  pools:
    workers: {concurrency: 2, handoff: overlapping}
  topics:
    topic1: {ordering: none, publish_order: none}
