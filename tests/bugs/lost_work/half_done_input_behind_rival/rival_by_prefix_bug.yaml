# A booking charges and crashes, another takes the last seat, and the retry answers `full`.
# expect shop.book/recoverability: not_proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      seats: {key: [trip_id, booking_id], initial: absent}
    operations:
      book:
        request: {fields: {booking_id: string, trip_id: string}, identity: booking_id}
        steps:
          - lock: trip
            key: input.trip_id
            lifetime: session
            steps:
              - {read: seats, prefix: input.trip_id, as: taken}
              - {if: taken.count >= 3, then: {return: full}}
              - {call: psp, key: input.booking_id}
              - {insert: seats, key: [input.trip_id, input.booking_id], on_conflict: ignore}
