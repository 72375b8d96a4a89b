# The correct twin of duplicate_key_taken_for_own_bug.yaml.
# expect seats.book/race_freedom: proven
externals:
  psp: {idempotency: by_key}
services:
  seats:
    tables:
      seats: {key: [seat_id], columns: {booking_id: string}, initial: absent}
    operations:
      book:
        request: {fields: {booking_id: string, seat_id: string}, identity: [booking_id]}
        steps:
        - insert: seats
          key: input.seat_id
          values: {booking_id: input.booking_id}
          on_error:
          - {read: seats, key: input.seat_id, as: seat}
          - {if: not exists(seat), then: [{fail: retry}]}
          - {if: seat.booking_id != input.booking_id, then: [{return: taken}]}
        - {call: psp, key: input.booking_id}
runtime:
  operations:
    seats.book: {routing: round_robin}
