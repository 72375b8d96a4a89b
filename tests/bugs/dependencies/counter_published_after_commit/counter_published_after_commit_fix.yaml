# The transaction that draws a number also publishes it.
# expect billing.bill/recoverability: proven
topics:
  scans: {fields: {parcel_id: string, number: sequence}, identity: [parcel_id, number]}
externals:
  invoicing: {idempotency: by_key}
services:
  tracking:
    tables:
      parcels: {key: parcel_id, columns: {last: int}, initial: present, bookkeeping: true}
      numbers: {key: scan_id, columns: {number: int}, initial: absent, bookkeeping: true}
    operations:
      scan:
        request: {fields: {scan_id: string, parcel_id: string}, identity: scan_id}
        steps:
          - transaction:
              - {update: parcels, key: input.parcel_id, set: {last: row.last + 1}}
              - {read: parcels, key: input.parcel_id, as: parcel}
              - {insert: numbers, key: input.scan_id, values: {number: parcel.last}, on_conflict: ignore}
              - {read: numbers, key: input.scan_id, as: drawn}
              - if: exists(drawn)
                then: {publish: scans, outbox: events, values: {parcel_id: input.parcel_id, number: drawn.number}}
  billing:
    tables:
      cursors: {key: parcel_id, columns: {number: int}, initial: absent, bookkeeping: true}
    operations:
      bill:
        subscribe: scans
        steps:
          - {read: cursors, key: input.parcel_id, as: cursor}
          - {if: exists(cursor) and cursor.number >= input.number, then: {return: duplicate}}
          - {call: invoicing, key: [input.parcel_id, input.number], required: true}
          - {insert: cursors, key: input.parcel_id, values: {number: input.number}, on_conflict: update}
runtime:
  topics: {scans: {ordering: {key: parcel_id}}}
  outboxes: {tracking.events: {ordering: preserved}}
  operations:
    billing.bill: {delivery: at_least_once, pool: billing, routing: {key: parcel_id}, after_failure: block}
  pools: {billing: {concurrency: 1, handoff: exclusive}}
