# expect yard.book/recoverability: not_proven
# The second booking of a slot conflicts on the index, and pays without a row.
externals:
  psp: {idempotency: by_key, once_per: booking_id}
services:
  yard:
    tables:
      bookings: {key: booking_id, columns: {slot_id: string}, unique_indexes: {by_slot: slot_id}, initial: absent}
    operations:
      book:
        request: {fields: {booking_id: string, slot_id: string}, identity: booking_id}
        steps:
          - {insert: bookings, key: input.booking_id, values: {slot_id: input.slot_id}, on_conflict: ignore}
          - {call: psp, key: input.booking_id}
