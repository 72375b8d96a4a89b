# A booking charges and crashes, and its retry finds that the offer has expired.
# expect shop.book/recoverability: not_proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      bookings: {key: booking_id, initial: absent}
    operations:
      book:
        request: {fields: {booking_id: string}, identity: booking_id}
        steps:
          - {if: expired(), then: {return: too_late}}
          - {call: psp, key: input.booking_id}
          - {insert: bookings, key: input.booking_id, on_conflict: ignore}
