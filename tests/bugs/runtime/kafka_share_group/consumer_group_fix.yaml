# The same consumer in a consumer group, whose members own their partitions.
# expect tracking.apply_status/recoverability: proven
# expect tracking.apply_status/idempotency: proven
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
      preset: {broker: kafka, key: parcel_id, acknowledge: after_handler, on_failure: retry}
      pool: consumers
  pools:
    consumers: {preset: kafka, concurrency: 1}
