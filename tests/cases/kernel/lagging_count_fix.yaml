# The count from a replica only goes into the result.
# expect docks.book/idempotency: proven
# expect docks.book/recoverability: proven
# expect docks.book/race_freedom: proven
services:
  docks:
    tables:
      bookings: {key: [slot_id, booking_id]}
    operations:
      book:
        request: {fields: {booking_id: unique, slot_id: string}, identity: booking_id}
        steps:
          - {insert: bookings, key: [input.slot_id, input.booking_id], on_conflict: ignore}
          - {read: bookings, prefix: input.slot_id, lagging: true, as: booked}
          - {return: ok, values: {booking_count: booked.count}}
