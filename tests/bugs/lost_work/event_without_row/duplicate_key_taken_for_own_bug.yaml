# A conflict on the seat is taken for the own retry, so the second customer is charged too.
# expect seats.book/race_freedom: not_proven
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
        - {call: psp, key: input.booking_id}
runtime:
  operations:
    seats.book: {routing: round_robin}
