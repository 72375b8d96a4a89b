# Correct counterpart of: The high-water mark is per depot, and the state per parcel.
# expect app.scan/recoverability: proven
topics:
  scan_events:
    fields: {event_id: string, depot_id: string, parcel_id: string, seq: sequence, place: string}
    identity: [event_id]
services:
  app:
    tables:
      cursors:
        key: [depot_id]
        columns: {seq: int}
        initial: {seq: 0}
        bookkeeping: true
      parcels:
        key: [parcel_id]
        columns: {place: string}
        initial: present
    operations:
      scan:
        subscribe: scan_events
        steps:
        - transaction:
          - update: cursors
            key: input.parcel_id
            where: row.seq < input.seq
            set: {seq: input.seq}
            as: won
          - if: won
            then:
            - update: parcels
              key: input.parcel_id
              set: {place: input.place}
runtime:
  operations:
    app.scan: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    scan_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
