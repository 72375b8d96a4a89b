# The refund has the key of the charge, so it does no work.
# expect trip/invariants: disproven
externals:
  psp: {idempotency: by_key}
  hotel: {idempotency: by_key, outcomes: [ok, full], failed_outcomes: full}
flows:
  trip: {key: id, counters: [charged, refunded, booked], invariant: row.charged <= 1, final_state: row.charged == row.refunded + row.booked}
services:
  trips:
    operations:
      run:
        durable: true
        request: {fields: {id: string}, identity: id}
        steps:
          - {call: psp, key: [charge, input.id], counts: {trip.charged: input.id}}
          - {call: hotel, key: input.id, as: room, counts: {trip.booked: input.id}}
          - if: room.outcome == full
            then: {call: psp, key: [charge, input.id], counts: {trip.refunded: input.id}}
runtime:
  operations:
    trips.run: {routing: round_robin, restarts: excluded}
