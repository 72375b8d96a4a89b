# The loser has sent `ship`, and only sends `notify`.
# expect seating.book/race_freedom: not_proven
topics:
  commands: {fields: {booking_id: string, action: [ship, notify]}, identity: [booking_id, action]}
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
          - {publish: commands, values: {booking_id: input.booking_id, action: ship}}
          - {update: seats, key: input.seat_id, where: row.holder == null or row.holder == input.booking_id, set: {holder: input.booking_id}, as: is_claimed}
          - {if: not is_claimed, then: [{publish: commands, values: {booking_id: input.booking_id, action: notify}}, {return: taken, abandoned: true}]}
