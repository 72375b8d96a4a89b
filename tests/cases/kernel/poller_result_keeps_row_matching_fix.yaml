# A column that the answer cannot set ends the match.
# expect tracking.refresh/recoverability: proven
externals:
  carrier: {idempotency: read_only}
services:
  tracking:
    tables:
      parcels: {key: parcel_id, columns: {state: string, is_refreshed: bool}}
    operations:
      refresh:
        poll: {table: parcels, where: row.state == pending and not row.is_refreshed}
        steps:
          - {call: carrier, as: answer}
          - {update: parcels, key: input.parcel_id, where: not row.is_refreshed, set: {state: answer.state, is_refreshed: true}}
