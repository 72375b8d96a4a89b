# The row of a seat stores its winner, who is read back.
# expect shop.book/recoverability: proven
services:
  shop:
    tables:
      seats:
        key: seat_id
        columns: {booking_id: string}
        initial: absent
    operations:
      book:
        request:
          fields: {booking_id: string, seat_id: string}
          identity: [booking_id]
        steps:
        - insert: seats
          key: input.seat_id
          values: {booking_id: input.booking_id}
          on_conflict: ignore
        - {read: seats, key: input.seat_id, as: s}
        - if: s.booking_id != input.booking_id
          then: {return: taken, rejected: true}
