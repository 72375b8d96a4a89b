# The timer releases only its own hold.
# expect seats.hold/race_freedom: proven
# expect seats.expire/race_freedom: proven
topics:
  timers:
    fields: {hold_id: string, seat_id: string}
    identity: [hold_id]
services:
  seats:
    tables:
      seats:
        key: [seat_id]
        columns:
          hold_id: {optional: string}
        initial: {hold_id: null}
      fired:
        key: [hold_id]
        initial: absent
        bookkeeping: true
      cancelled:
        key: [hold_id]
        initial: absent
        bookkeeping: true
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      hold:
        request:
          fields: {hold_id: string, seat_id: string}
          identity: [hold_id]
        steps:
        - transaction:
          - insert: inbox
            key: [input.hold_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: seats
            key: input.seat_id
            where: row.hold_id == null
            set: {hold_id: input.hold_id}
            as: is_held
          - if: is_held
            then:
              publish: timers
              outbox: timers
              values: {hold_id: input.hold_id, seat_id: input.seat_id}
      cancel:
        request:
          fields: {hold_id: string, seat_id: string}
          identity: [hold_id]
        steps:
        - transaction:
          - {insert: cancelled, key: input.hold_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
              update: seats
              key: input.seat_id
              where: row.hold_id == input.hold_id
              set: {hold_id: null}
      expire:
        subscribe: timers
        steps:
        - transaction:
          - {insert: fired, key: input.hold_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
              update: seats
              key: input.seat_id
              where: row.hold_id == input.hold_id
              set: {hold_id: null}
runtime:
  operations:
    seats.hold: {routing: round_robin}
    seats.cancel: {routing: round_robin}
    seats.expire: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
