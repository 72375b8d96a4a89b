topics:
  readings: {fields: {reading_id: string, meter_id: string, number: sequence, units: {int: {min: 0}}}, identity: reading_id}
externals:
  psp: {idempotency: by_key, once_per: reading_id}
services:
  metering:
    tables:
      meters: {key: meter_id, columns: {number: int, unbilled: int}, initial: present}
      charges: {key: reading_id, columns: {units: int, is_sent: bool}, initial: absent}
    operations:
      record:
        subscribe: readings
        requires: {ordering: {key: meter_id}}
        steps:
          - lock: meter
            key: input.meter_id
            lifetime: session
            steps:
              - {read: meters, key: input.meter_id, as: meter}
              - if: meter.number < input.number
                then:
                  - transaction:
                      - if: meter.unbilled + input.units >= 100
                        then:
                          - {update: meters, key: input.meter_id, set: {number: input.number, unbilled: 0}}
                          - {insert: charges, key: input.reading_id, values: {units: meter.unbilled + input.units, is_sent: false}}
                        else: {update: meters, key: input.meter_id, set: {number: input.number, unbilled: meter.unbilled + input.units}}
              - {read: charges, key: input.reading_id, as: charge}
              - if: exists(charge) and not charge.is_sent
                then:
                  - {call: psp, key: input.reading_id, values: {units: charge.units}}
                  - {update: charges, key: input.reading_id, set: {is_sent: true}}
runtime:
  topics:
    readings: {ordering: {key: meter_id}, publish_order: preserved}
  pools:
    meters: {concurrency: 1, handoff: overlapping}
  operations:
    metering.record: {routing: {key: meter_id}, pool: meters, after_failure: block, delivery: at_least_once}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
