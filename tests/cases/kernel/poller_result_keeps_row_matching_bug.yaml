# Only the poll's condition inspects the result. If the carrier answers `pending`, the row can match for ever.
# expect tracking.refresh/recoverability: disproven
externals:
  carrier: {idempotency: read_only}
services:
  tracking:
    tables:
      parcels: {key: parcel_id, columns: {state: string}}
    operations:
      refresh:
        poll: {table: parcels, where: row.state == pending}
        steps:
          - {call: carrier, as: answer}
          - {update: parcels, key: input.parcel_id, where: row.state == pending, set: {state: answer.state}}
