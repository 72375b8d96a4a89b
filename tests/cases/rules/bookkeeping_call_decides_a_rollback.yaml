# Two inputs send one key, and the result of a `bookkeeping` call decides a rollback.
# expect tracking.record/idempotency: not_proven
topics:
  scans:
    fields: {event_id: string, shipment_id: string, location: string}
    identity: event_id
services:
  tracking:
    tables:
      positions:
        key: shipment_id
        columns: {location: string}
      inbox: {key: event_id}
    operations:
      record:
        subscribe: scans
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, as: inserted}
          - if: inserted
            then:
            - update: positions
              key: input.shipment_id
              set: {location: input.location}
          - {call: psp, key: input.shipment_id, as: label, bookkeeping: true}
          - if: (label.id != input.event_id) and ((not expired()) or (input.event_id == input.location))
            then:
            - {return: ok, rollback: true}
externals:
  psp: {idempotency: by_key}
