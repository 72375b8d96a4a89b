# The count comes from a replica, so the transaction cannot see a conflict, and a slot is overbooked.
# expect docks.book/race_freedom: disproven
services:
  docks:
    tables:
      slots: {key: slot_id, initial: present}
      bookings: {key: [slot_id, booking_id], initial: absent}
    operations:
      book:
        request: {fields: {booking_id: unique, slot_id: string}, identity: booking_id}
        steps:
          - isolation: serializable
            transaction:
              - {read: slots, key: input.slot_id, as: slot}
              - {read: bookings, prefix: input.slot_id, lagging: true, as: booked}
              - {if: booked.count >= 5, then: {return: full}}
              - {insert: bookings, key: [input.slot_id, input.booking_id], on_conflict: ignore}
runtime:
  operations:
    docks.book: {routing: round_robin}
