# The loser's compensation frees the seat that the winner holds.
# expect trips.book/recoverability: not_proven
services:
  trips:
    tables:
      decisions:
        key: [trip_id]
        columns: {is_held: bool}
        initial: absent
        bookkeeping: true
    operations:
      book:
        request:
          fields: {trip_id: string, seat_id: string}
          identity: [trip_id]
        steps:
        - call: seats.hold
          values: {trip_id: input.trip_id, seat_id: input.seat_id}
          as: hold
          on_timeout: []
          reconciles: true
        - insert: decisions
          key: input.trip_id
          values: {is_held: hold.outcome == ok}
          on_conflict: ignore
        - {read: decisions, key: input.trip_id, as: decision}
        - if: not decision.is_held
          then:
            call: seats.release
            values: {trip_id: input.trip_id, seat_id: input.seat_id}
            compensates: hold
  seats:
    tables:
      seats:
        key: [seat_id]
        columns: {is_free: bool}
        initial: present
      holds:
        key: [trip_id]
        columns: {is_held: bool}
        initial: absent
        bookkeeping: true
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      hold:
        request:
          fields: {trip_id: string, seat_id: string}
          identity: [trip_id]
        steps:
        - transaction:
          - {read: seats, key: input.seat_id, for_update: true, as: seat}
          - insert: holds
            key: input.trip_id
            values: {is_held: seat.is_free}
            on_conflict: ignore
            as: is_new
          - {read: holds, key: input.trip_id, as: hold}
          - if: not hold.is_held
            then: {return: taken}
          - if: is_new
            then:
              update: seats
              key: input.seat_id
              set: {is_free: false}
      release:
        request:
          fields: {trip_id: string, seat_id: string}
          identity: [trip_id]
        steps:
        - transaction:
          - insert: inbox
            key: [input.trip_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: seats
            key: input.seat_id
            set: {is_free: true}
runtime:
  operations:
    trips.book: {routing: round_robin}
    seats.hold: {routing: round_robin}
    seats.release: {routing: round_robin, early_inputs: excluded}
