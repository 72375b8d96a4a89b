# A correct design: the booking and its job commit together, and the job's subscriber always finishes it.
# expect dispatch.create/invariants: not_disproven
# expected failure: `final_state` is disproven for a row that a job of the same service finishes, if the job is sent correctly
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
    dispatch.book: {delivery: at_least_once, early_inputs: excluded}
