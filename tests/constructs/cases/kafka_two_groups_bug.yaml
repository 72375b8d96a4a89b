# expect billing.add_duty/race_freedom: not_proven
# Two consumer groups assign one partition to different processes.
topics:
  scans: {fields: {scan_id: string, parcel_id: string, cents: int}, identity: scan_id}
services:
  billing:
    tables:
      accounts: {key: parcel_id, columns: {cents: int}, initial: present}
      received_freight: {key: scan_id, bookkeeping: true}
      received_duty: {key: scan_id, bookkeeping: true}
    operations:
      add_freight:
        subscribe: scans
        steps:
          - transaction:
              - {insert: received_freight, key: input.scan_id, on_conflict: ignore, as: is_first}
              - {if: not is_first, then: {return: ok}}
              - {read: accounts, key: input.parcel_id, as: account}
              - {update: accounts, key: input.parcel_id, set: {cents: account.cents + input.cents}}
      add_duty:
        subscribe: scans
        steps:
          - transaction:
              - {insert: received_duty, key: input.scan_id, on_conflict: ignore, as: is_first}
              - {if: not is_first, then: {return: ok}}
              - {read: accounts, key: input.parcel_id, as: account}
              - {update: accounts, key: input.parcel_id, set: {cents: account.cents + 5}}
runtime:
  topics:
    scans: {preset: {broker: kafka, key: parcel_id, idempotent_producer: true}}
  operations:
    billing.add_freight:
      preset: {broker: kafka, key: parcel_id, acknowledge: after_handler, on_failure: retry}
      pool: workers
    billing.add_duty:
      preset: {broker: kafka, key: parcel_id, acknowledge: after_handler, on_failure: retry}
      pool: workers
  pools:
    workers: {concurrency: 1, handoff: exclusive}
