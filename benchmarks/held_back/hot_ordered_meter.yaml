# Ordered meter readings are billed as the difference to the previous one.
# expect metering.bill/idempotency: proven
# expect metering.bill/recoverability: proven
# expect metering.bill/race_freedom: proven
# expect metering.bill/ordering: proven
topics:
  readings: {fields: {reading_id: string, meter_id: string, total: int}, identity: reading_id}
externals:
  billing: {idempotency: by_key, once_per: step}
services:
  metering:
    tables:
      meters: {key: meter_id, columns: {total: int}, initial: present}
      charges: {key: reading_id, columns: {usage: int}, initial: absent}
    operations:
      bill:
        subscribe: readings
        requires: {ordering: {key: meter_id}}
        steps:
          - transaction:
              - {read: meters, key: input.meter_id, for_update: true, as: meter}
              - {insert: charges, key: input.reading_id, values: {usage: input.total - meter.total}, on_conflict: ignore, as: is_new}
              - if: is_new
                then: {update: meters, key: input.meter_id, set: {total: input.total}}
          - {read: charges, key: input.reading_id, as: charge}
          - {call: billing, key: input.reading_id, values: {usage: charge.usage}}
runtime:
  operations:
    metering.bill: {delivery: until_acknowledged, routing: {key: meter_id}, pool: meters, after_failure: block}
  externals:
    billing: {late_calls: excluded}
  topics:
    readings: {ordering: {key: meter_id}, publish_order: preserved}
  pools:
    meters: {concurrency: 1, handoff: exclusive}
  services:
    metering: {connection_loss: excluded, lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
