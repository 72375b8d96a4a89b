# Whatever the directory returns, the sweeper books under the key of the shipment.
# expect booking.finish_pending/idempotency: proven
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
            then: {call: carrier, key: input.shipment_id}
            else: {call: carrier, key: input.shipment_id}
          - {update: shipments, key: input.shipment_id, where: row.status == new, set: {status: booked}}
