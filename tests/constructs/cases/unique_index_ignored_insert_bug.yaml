# expect yard.book/recoverability: not_proven
# Two bookings pay for one slot.
externals:
  psp: {idempotency: by_key, once_per: booking_id}
services:
  yard:
    tables:
      slots:
        key: slot_id
        columns: {booking_id: string}
        unique_indexes: {by_booking: booking_id}
        initial: absent
    operations:
      book:
        request: {fields: {booking_id: string, slot_id: string}, identity: booking_id}
        steps:
          - {call: psp, key: input.booking_id}
          - {insert: slots, key: input.slot_id, values: {booking_id: input.booking_id}, on_conflict: ignore}
