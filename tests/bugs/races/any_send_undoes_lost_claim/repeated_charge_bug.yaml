# The loser only repeats its charge.
# expect seating.book/race_freedom: not_proven
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  seating:
    tables:
      seats: {key: seat_id, columns: {holder: {optional: string}}, initial: present}
    operations:
      book:
        request: {fields: {booking_id: string, seat_id: string}, identity: booking_id}
        steps:
          - {read: seats, key: input.seat_id, as: seat}
          - {if: seat.holder != null and seat.holder != input.booking_id, then: {return: taken, abandoned: true}}
          - {call: psp, key: [charge, input.booking_id]}
          - {update: seats, key: input.seat_id, where: row.holder == null or row.holder == input.booking_id, set: {holder: input.booking_id}, as: is_claimed}
          - {if: not is_claimed, then: [{call: psp, key: [charge, input.booking_id]}, {return: taken, abandoned: true}]}
