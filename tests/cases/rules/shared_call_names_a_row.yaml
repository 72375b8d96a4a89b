# Two inputs send one key, and the row that they update depends on whose call was applied.
# expect tracking.record/race_freedom: proven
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
          - {call: psp, key: input.shipment_id, as: label}
          - if: expired()
            then:
            - {insert: inbox, key: input.event_id, on_conflict: ignore, as: inserted}
          - if: inserted
            then:
            - update: positions
              key: [label.id]
              set: {location: input.location}
runtime:
  operations:
    tracking.record: {delivery: at_least_once}
externals:
  psp: {idempotency: by_key}
