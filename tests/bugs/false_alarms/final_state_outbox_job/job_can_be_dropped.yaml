# The job can be dropped, and then the row stays new.
# expect dispatch.create/invariants: not_proven
topics:
  jobs: {fields: {booking_id: string}, identity: booking_id}
externals:
  carrier: {idempotency: by_key}
services:
  dispatch:
    tables:
      bookings: {key: booking_id, columns: {status: [new, booked]}, initial: absent, final_state: row.status == booked}
    operations:
      create:
        request: {fields: {booking_id: string}, identity: booking_id}
        steps:
          - transaction:
              - {insert: bookings, key: input.booking_id, values: {status: new}, on_conflict: ignore}
              - {publish: jobs, outbox: events, values: {booking_id: input.booking_id}}
      book:
        subscribe: jobs
        steps:
          - {call: carrier, key: input.booking_id}
          - {update: bookings, key: input.booking_id, set: {status: booked}}
runtime:
  operations:
    dispatch.create: {delivery: at_least_once}
    dispatch.book: {delivery: best_effort, early_inputs: excluded}
