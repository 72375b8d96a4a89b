# The job selects a new shipment, a cancellation commits, and the job writes booked over it.
externals:
  carrier: {idempotency: by_key}
services:
  booking:
    tables:
      shipments: {key: shipment_id, columns: {status: [new, booked, cancelled]}}
    operations:
      cancel:
        request: {fields: {shipment_id: string}, identity: shipment_id}
        steps:
          - {update: shipments, key: input.shipment_id, where: row.status == new, set: {status: cancelled}}
      work:
        poll: {table: shipments, where: row.status == new}
        steps:
          - {call: carrier, key: input.shipment_id}
          - {update: shipments, key: input.shipment_id, set: {status: booked}}
runtime:
  operations:
    booking.cancel: {routing: round_robin}
    booking.work: {routing: round_robin}
