# The retry of a lost reply takes a second seat, since the first is now taken.
# expect seats.book/idempotency: disproven
services:
  seats:
    tables:
      seats: {key: seat_id}
    operations:
      book:
        request: {fields: {request_id: string, first: string, second: string}, identity: request_id}
        steps:
          - {insert: seats, key: input.first, on_conflict: ignore, as: is_taken}
          - {if: not is_taken, then: {insert: seats, key: input.second, on_conflict: ignore}}
