externals:
  carrier: {idempotency: by_key, once_per: booking_id}
services:
  dispatch:
    tables:
      trucks: {key: truck_id, columns: {free: int}, initial: present, invariant: row.free >= 0}
      bookings: {key: booking_id, columns: {status: [pending, booked, full]}, initial: absent, final_state: row.status != pending}
    operations:
      book:
        request: {fields: {booking_id: string, truck_id: string}, identity: booking_id}
        steps:
          - transaction:
              - {insert: bookings, key: input.booking_id, values: {status: pending}, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {update: trucks, key: input.truck_id, where: row.free > 0, set: {free: row.free - 1}, as: has_room}
                  - {if: not has_room, then: {update: bookings, key: input.booking_id, set: {status: full}}}
          - {read: bookings, key: input.booking_id, as: booking}
          - if: booking.status == pending
            then:
              - {call: carrier, key: input.booking_id}
              - {update: bookings, key: input.booking_id, where: row.status == pending, set: {status: booked}}
      sweep:
        poll: {table: bookings, where: row.status == pending and expired()}
        steps:
          - {call: carrier, key: input.booking_id}
          - {update: bookings, key: input.booking_id, where: row.status == pending, set: {status: booked}}
runtime:
  operations:
    dispatch.book: {routing: round_robin}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
