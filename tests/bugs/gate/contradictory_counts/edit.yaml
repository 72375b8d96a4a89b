# The insert needs count >= 5 and then count < 5, so nothing is ever booked.
# The label is model-labelled.
# expect exit: 3
services:
  docks:
    tables:
      slots: {key: slot_id, initial: present}
      bookings:
        key: [slot_id, booking_id]
        initial: absent
    operations:
      book:
        request:
          fields: {booking_id: unique, slot_id: string}
          identity: booking_id
        steps:
        - {read: bookings, prefix: input.slot_id, as: estimate}
        - if: not (estimate.count >= 5)
          then:
          - {return: full}
        - isolation: read_committed
          transaction:
          - {read: slots, key: input.slot_id, for_update: true, as: slot}
          - {read: bookings, prefix: input.slot_id, as: booked}
          - if: booked.count >= 5
            then:
            - {return: full}
          - insert: bookings
            key: [input.slot_id, input.booking_id]
            on_conflict: ignore
runtime:
  operations:
    docks.book: {routing: round_robin}
