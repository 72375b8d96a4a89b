# Three scans set a parcel to delivered, back and to delivered again.
# expect bank/once_per: not_proven
topics:
  scans:
    fields:
      scan_id: string
      parcel_id: string
      status: [moving, delivered]
    identity: scan_id
  delivered:
    fields: {scan_id: string, parcel_id: string}
    identity: scan_id
externals:
  bank: {idempotency: by_key, once_per: parcel_id}
services:
  tracking:
    tables:
      inbox: {key: scan_id, initial: absent, bookkeeping: true}
      parcels:
        key: parcel_id
        columns:
          status: [new, moving, delivered]
        initial: {status: new}
    operations:
      record:
        subscribe: scans
        steps:
        - transaction:
          - {insert: inbox, key: input.scan_id, on_conflict: ignore, as: is_new}
          - if: not is_new
            then: {return: ok}
          - update: parcels
            key: input.parcel_id
            where: row.status != input.status
            set: {status: input.status}
            as: changed
          - if: changed and input.status == delivered
            then:
              publish: delivered
              outbox: events
              values: {scan_id: input.scan_id, parcel_id: input.parcel_id}
  couriers:
    operations:
      pay:
        subscribe: delivered
        steps: {call: bank, key: input.scan_id}
runtime:
  operations:
    tracking.record: {routing: round_robin, delivery: at_least_once}
    couriers.pay: {routing: round_robin, delivery: at_least_once}
  services:
    tracking: {lock_wait: bounded}
    couriers: {lock_wait: bounded}
