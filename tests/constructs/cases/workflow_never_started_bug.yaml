# expect trips.book/recoverability: disproven
# The caller can give up before the workflow has started.
externals:
  airline: {idempotency: by_key, once_per: trip_id}
  hotel: {idempotency: by_key, once_per: trip_id}
services:
  trips:
    operations:
      book:
        request: {fields: {trip_id: string}, identity: trip_id}
        durable: true
        requires: {recoverability: guaranteed}
        steps:
          - {call: airline, key: input.trip_id}
          - {call: hotel, key: input.trip_id}
runtime:
  operations:
    trips.book: {delivery: best_effort}
