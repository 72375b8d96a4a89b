# A cancelled trip keeps its charge.
# expect trip/invariants: disproven
externals:
  psp: {idempotency: by_key}
  hotel: {idempotency: by_key}
flows:
  trip: {key: id, counters: [charged, refunded, booked], final_state: row.charged == row.refunded + row.booked}
services:
  trips:
    operations:
      run:
        durable: true
        request: {fields: {id: string}, identity: id}
        steps:
          - {call: psp, key: [charge, input.id], counts: {trip.charged: input.id}}
          - {wait: cancel, timeout: 30s, as: is_cancelled}
          - if: is_cancelled
            then: {return: ok}
            else: {call: hotel, key: input.id, counts: {trip.booked: input.id}}
      cancel:
        request: {fields: {id: string}, identity: id}
        steps: {signal: run, name: cancel, key: input.id}
runtime:
  operations:
    trips.run: {routing: round_robin, restarts: excluded}
    trips.cancel: {routing: round_robin}
