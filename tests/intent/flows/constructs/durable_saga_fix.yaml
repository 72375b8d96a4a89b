# The refund has a key of its own.
# expect trip/invariants: proven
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
            then: {call: psp, key: [refund, input.id], counts: {trip.refunded: input.id}}
runtime:
  operations:
    trips.run: {routing: round_robin, restarts: excluded}
