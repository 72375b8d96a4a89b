# Each side inserts its row, reads the other and sends under one key. That is correct.
# expect app.scan/recoverability: proven
topics:
  create_events:
    fields: {shipment_id: string}
    identity: [shipment_id]
  scan_events:
    fields: {shipment_id: string}
    identity: [shipment_id]
externals:
  notices: {idempotency: by_key}
services:
  app:
    tables:
      shipments:
        key: [shipment_id]
        initial: absent
      parked:
        key: [shipment_id]
        initial: absent
        bookkeeping: true
    operations:
      create:
        subscribe: create_events
        steps:
        - {insert: shipments, key: input.shipment_id, on_conflict: ignore}
        - {read: parked, key: input.shipment_id, as: p}
        - if: exists(p)
          then:
          - {call: notices, key: input.shipment_id}
      scan:
        subscribe: scan_events
        steps:
        - {insert: parked, key: input.shipment_id, on_conflict: ignore}
        - {read: shipments, key: input.shipment_id, as: s}
        - if: exists(s)
          then:
          - {call: notices, key: input.shipment_id}
runtime:
  operations:
    app.create: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.scan: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: possible}
  topics:
    create_events: {ordering: none}
    scan_events: {ordering: none}
  externals:
    notices: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
