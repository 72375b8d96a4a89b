# The correct twin of saga_restart_reuses_ids_bug.yaml.
# expect trip.restart/recoverability: proven
topics:
  bookings: {fields: {trip_id: string, request_id: string}, identity: [trip_id, request_id]}
  cancellations: {fields: {request_id: string, trip_id: string}, identity: [request_id]}
services:
  trip:
    tables:
      trips: {key: [trip_id], columns: {status: [booked, cancelled]}, initial: present}
      cancels: {key: [request_id], bookkeeping: true, initial: absent}
      inbox: {key: [request_id], bookkeeping: true, initial: absent}
    operations:
      cancel:
        request: {fields: {request_id: string, trip_id: string}, identity: [request_id]}
        steps:
        - transaction:
          - {insert: cancels, key: input.request_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: trips, key: input.trip_id, where: row.status == booked, set: {status: cancelled}, as: moved}
          - {if: moved, then: [{publish: cancellations, outbox: events, values: {request_id: input.request_id, trip_id: input.trip_id}}]}
      restart:
        request: {fields: {request_id: string, trip_id: string}, identity: [request_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: trips, key: input.trip_id, where: row.status == cancelled, set: {status: booked}, as: moved}
          - {if: moved, then: [{publish: bookings, outbox: events, values: {trip_id: input.trip_id, request_id: input.request_id}}]}
  hotel:
    tables:
      rooms: {key: [hotel], columns: {free: int}, initial: present}
      inbox: {key: [trip_id, request_id], bookkeeping: true, initial: absent}
      cancels: {key: [request_id], bookkeeping: true, initial: absent}
    operations:
      on_booking:
        subscribe: bookings
        steps:
        - transaction:
          - {insert: inbox, key: [input.trip_id, input.request_id], on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: rooms, key: main, set: {free: row.free - 1}}
      on_cancellation:
        subscribe: cancellations
        steps:
        - transaction:
          - {insert: cancels, key: input.request_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: rooms, key: main, set: {free: row.free + 1}}
runtime:
  operations:
    trip.cancel: {routing: round_robin}
    trip.restart: {routing: round_robin}
    hotel.on_booking: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    hotel.on_cancellation: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
