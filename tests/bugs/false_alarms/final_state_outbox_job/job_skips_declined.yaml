# The job leaves the row new if the carrier declines.
# expect dispatch.create/invariants: disproven
topics:
  jobs: {fields: {booking_id: string}, identity: booking_id}
externals:
  carrier: {idempotency: by_key, outcomes: [ok, full]}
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
          - {call: carrier, key: input.booking_id, as: reply}
          - {if: reply.outcome == full, then: {return: ok}}
          - {update: bookings, key: input.booking_id, set: {status: booked}}
runtime:
  operations:
    dispatch.create: {delivery: at_least_once}
    dispatch.book: {delivery: at_least_once, early_inputs: excluded}
