# A repeat of the request takes its own hold for that of another trip, so a booked trip is refunded.
# expect trip/invariants: disproven
externals:
  psp: {idempotency: by_key}
flows:
  trip: {key: id, counters: [charged, refunded, booked], invariant: row.booked <= 1, final_state: row.charged == row.refunded + row.booked}
services:
  trips:
    operations:
      run:
        durable: true
        request: {fields: {id: string, room: string}, identity: id}
        steps:
          - {call: psp, key: [charge, input.id], counts: {trip.charged: input.id}}
          - {call: rooms.hold, values: {id: input.id, room: input.room}, as: hold}
          - if: hold.outcome == taken
            then: {call: psp, key: [refund, input.id], counts: {trip.refunded: input.id}}
  rooms:
    tables:
      holds: {key: room, columns: {id: string}, initial: absent}
    operations:
      hold:
        request: {fields: {id: string, room: string}, identity: id}
        steps:
          - {insert: holds, key: input.room, values: {id: input.id}, on_conflict: ignore, as: is_new, counts: {trip.booked: input.id}}
          - {read: holds, key: input.room, as: held}
          - {if: not is_new, then: {return: taken}}
runtime:
  operations:
    trips.run: {routing: round_robin, restarts: excluded}
    rooms.hold: {routing: round_robin}
