# The request goes out before the booking commits. The answer can arrive first, is acknowledged,
# and the booking is never confirmed.
# expect dispatch.confirm/recoverability: not_proven
# expected failure: No input can carry an identifier from `fresh()`, so every race on a row with a generated key is proven absent
topics:
  quotes_requested: {fields: {booking_id: string}, identity: booking_id}
  quotes_accepted: {fields: {booking_id: string}, identity: booking_id}
services:
  dispatch:
    tables:
      requests: {key: request_id, columns: {booking_id: string}, bookkeeping: true, initial: absent}
      bookings: {key: booking_id, columns: {status: [new, confirmed]}}
    operations:
      create:
        request: {fields: {request_id: string}, identity: request_id}
        steps:
          - {insert: requests, key: input.request_id, values: {booking_id: fresh()}, on_conflict: ignore}
          - {read: requests, key: input.request_id, as: request}
          - {publish: quotes_requested, values: {booking_id: request.booking_id}}
          - {insert: bookings, key: request.booking_id, values: {status: new}, on_conflict: ignore}
      confirm:
        subscribe: quotes_accepted
        steps: {update: bookings, key: input.booking_id, where: row.status == new, set: {status: confirmed}}
  carriers:
    operations:
      accept:
        subscribe: quotes_requested
        steps: {publish: quotes_accepted, values: {booking_id: input.booking_id}}
runtime:
  operations:
    carriers.accept: {delivery: at_least_once}
    dispatch.create: {routing: round_robin}
    dispatch.confirm: {delivery: at_least_once, routing: round_robin, early_inputs: possible}
