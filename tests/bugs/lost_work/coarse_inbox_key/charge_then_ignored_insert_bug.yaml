# Faulty: Two bookings of one slot both pay, and the second insert is ignored.
# expect app.book/recoverability: not_proven
externals:
  psp: {idempotency: by_key}
services:
  app:
    tables:
      slots:
        key: [slot_id]
        columns: {booking_id: string}
        initial: absent
    operations:
      book:
        request:
          fields: {booking_id: string, slot_id: string}
          identity: [booking_id]
        steps:
        - {call: psp, key: input.booking_id}
        - insert: slots
          key: input.slot_id
          values: {booking_id: input.booking_id}
          on_conflict: ignore
runtime:
  operations:
    app.book: {routing: round_robin, delivery: at_least_once}
  externals:
    psp: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
