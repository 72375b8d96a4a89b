# If the directory returns the carrier that the row already has, the sweeper books without a key.
# expect booking.finish_pending/idempotency: disproven
externals:
  directory: {idempotency: read_only}
  carrier: {idempotency: by_key}
services:
  booking:
    tables:
      shipments: {key: shipment_id, columns: {status: [new, booked], carrier_id: string}}
    operations:
      finish_pending:
        poll: {table: shipments, where: row.status == new}
        steps:
          - {call: directory, as: entry}
          - if: entry.carrier_id == input.carrier_id
            then: {call: carrier, key: fresh()}
            else: {call: carrier, key: input.shipment_id}
          - {update: shipments, key: input.shipment_id, where: row.status == new, set: {status: booked}}
