# A consumer of a Kafka share group that releases each failed record. Members share partitions, a
# released record does not block later ones, and the broker archives it after five deliveries.
# The labels are model-labelled.
# expect tracking.apply_status/ordering: disproven
# expect tracking.apply_status/recoverability: disproven
topics:
  statuses: {fields: {event_id: string, parcel_id: string, status: string}, identity: event_id}
services:
  tracking:
    tables:
      inbox: {key: event_id, bookkeeping: true}
      parcels: {key: parcel_id, columns: {status: string}}
    operations:
      apply_status:
        subscribe: statuses
        requires: {ordering: {key: parcel_id}}
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {insert: parcels, key: input.parcel_id, values: {status: input.status}, on_conflict: update}
runtime:
  topics:
    statuses: {preset: {broker: kafka, key: parcel_id, idempotent_producer: true}, publish_order: preserved}
  operations:
    tracking.apply_status:
      preset: {broker: kafka_share, acknowledge: after_handler, on_failure: retry}
      pool: consumers
  pools:
    consumers: {preset: kafka_share, concurrency: 1}
