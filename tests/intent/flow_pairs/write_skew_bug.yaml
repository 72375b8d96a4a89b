# Two bookings count the seats by prefix; the bug uses snapshot isolation.
# expect seats/invariants: disproven
topics:
  booked: {fields: {show_id: string, booking_id: string}, identity: [show_id, booking_id]}
externals:
  printer: {idempotency: by_key}
flows:
  seats: {key: show_id, counters: [issued], invariant: row.issued <= 1, covers: printer}
services:
  booking:
    tables:
      bookings: {key: [show_id, booking_id], initial: absent}
    operations:
      book:
        request: {fields: {show_id: string, booking_id: string}, identity: booking_id}
        steps:
          - isolation: snapshot
            transaction:
              - {read: bookings, prefix: input.show_id, as: taken}
              - if: taken.count < 1
                then:
                  - {insert: bookings, key: [input.show_id, input.booking_id]}
                  - {publish: booked, outbox: events, values: {show_id: input.show_id, booking_id: input.booking_id}}
  tickets:
    operations:
      issue: {subscribe: booked, steps: [{call: printer, key: input.booking_id, counts: {seats.issued: input.show_id}}]}
runtime:
  operations:
    tickets.issue: {delivery: at_least_once}
