# An ordered consumer hands the write to an unordered job queue.
# expect app.apply/ordering: not_proven
topics:
  changes:
    fields: {event_id: string, sku: string, price: int, version: sequence}
    identity: [event_id]
  jobs:
    fields: {event_id: string, sku: string, price: int}
    identity: [event_id]
services:
  app:
    tables:
      prices:
        key: sku
        columns: {price: int, version: int}
        initial: present
      inbox: {key: id, initial: absent, bookkeeping: true}
      seen: {key: id, initial: absent, bookkeeping: true}
    operations:
      apply:
        subscribe: changes
        steps:
        - transaction:
          - {insert: seen, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: is_first
            then:
            - publish: jobs
              values: {event_id: input.event_id, sku: input.sku, price: input.price}
              outbox: events
        requires:
          ordering: {key: sku}
      store:
        subscribe: jobs
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
          - if: not is_new
            then:
            - {return: ok}
          - update: prices
            key: input.sku
            set: {price: input.price}
runtime:
  operations:
    app.apply:
      delivery: at_least_once
      routing: {key: sku}
      pool: workers
      after_failure: block
    app.store: {delivery: at_least_once, routing: round_robin}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
  topics:
    changes:
      ordering: {key: sku}
      publish_order: preserved
    jobs: {ordering: none}
