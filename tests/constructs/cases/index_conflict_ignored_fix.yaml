# expect yard.book/recoverability: proven
# A booking without a row is rejected.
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
          - {read: bookings, key: input.booking_id, as: booking}
          - {if: not exists(booking), then: {return: taken, rejected: true}}
          - {call: psp, key: input.booking_id}
