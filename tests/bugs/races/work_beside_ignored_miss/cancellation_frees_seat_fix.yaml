# Only the request that has cancelled the booking frees its seat.
# expect shop.cancel/race_freedom: proven
services:
  shop:
    tables:
      bookings: {key: booking_id, columns: {status: [active, cancelled]}, initial: present}
      flights: {key: flight_id, columns: {free: int}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      cancel:
        request: {fields: {request_id: string, booking_id: string, flight_id: string}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [cancel, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: bookings, key: input.booking_id, where: row.status == active, set: {status: cancelled}, as: is_cancelled}
            - if: is_cancelled
              then: {update: flights, key: input.flight_id, set: {free: row.free + 1}}
      book:
        request: {fields: {request_id: string, flight_id: string}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [book, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: flights, key: input.flight_id, where: row.free > 0, set: {free: row.free - 1}}
runtime:
  operations:
    shop.cancel: {routing: round_robin}
    shop.book: {routing: round_robin}
