# A booking charges and crashes, and its retry is told that no seat is free.
# expect shop.book/recoverability: not_proven
externals:
  psp: {idempotency: by_key}
  seats: {idempotency: read_only, outcomes: [free, full]}
services:
  shop:
    tables:
      bookings: {key: booking_id, initial: absent}
    operations:
      book:
        request: {fields: {booking_id: string}, identity: booking_id}
        steps:
          - {call: seats, as: answer}
          - {if: answer.outcome == full, then: {return: full}}
          - {call: psp, key: input.booking_id}
          - {insert: bookings, key: input.booking_id, on_conflict: ignore}
