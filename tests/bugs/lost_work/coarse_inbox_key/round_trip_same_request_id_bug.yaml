# Faulty: The outbound and return legs use one request ID.
# expect booking.book/recoverability: not_proven
services:
  app:
    tables: {}
    operations:
      round_trip:
        request:
          fields: {trip_id: string}
          identity: [trip_id]
        steps:
        - call: booking.book
          values: {trip_id: input.trip_id, leg: outbound}
        - call: booking.book
          values: {trip_id: input.trip_id, leg: inbound}
  booking:
    tables:
      bookings:
        key: [trip_id]
        columns:
          leg: [outbound, inbound]
        initial: absent
    operations:
      book:
        request:
          fields:
            trip_id: string
            leg: [outbound, inbound]
          identity: [trip_id, leg]
        steps:
        - insert: bookings
          key: input.trip_id
          values: {leg: input.leg}
          on_conflict: ignore
runtime:
  operations:
    app.round_trip: {routing: round_robin, delivery: at_least_once}
    booking.book: {routing: round_robin, delivery: at_least_once}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
    booking: {lock_wait: bounded, connection_loss: possible}
