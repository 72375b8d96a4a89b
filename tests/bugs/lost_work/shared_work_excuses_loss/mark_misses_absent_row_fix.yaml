# The row that an early scan marks always exists.
# expect app.scan/recoverability: proven
topics:
  created: {fields: {shipment_id: string}, identity: shipment_id}
  scans: {fields: {shipment_id: string}, identity: shipment_id}
externals:
  notices: {idempotency: by_key}
services:
  app:
    tables:
      shipments: {key: shipment_id, initial: absent}
      parked: {key: shipment_id, columns: {is_scanned: bool}, initial: {is_scanned: false}}
    operations:
      create:
        subscribe: created
        steps:
          - {insert: shipments, key: input.shipment_id, on_conflict: ignore}
          - {read: parked, key: input.shipment_id, as: scan}
          - {if: scan.is_scanned == true, then: {call: notices, key: input.shipment_id}}
      scan:
        subscribe: scans
        steps:
          - {update: parked, key: input.shipment_id, set: {is_scanned: true}}
          - {read: shipments, key: input.shipment_id, as: shipment}
          - {if: exists(shipment), then: {call: notices, key: input.shipment_id}}
runtime:
  operations:
    app.create: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    app.scan: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
