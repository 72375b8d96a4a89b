# `reserve` is the one setup input. `release` then reads the reservation and adds its seat back,
# and `audit` overwrites that with the count that it read before.
# expect seats.audit/race_freedom: not_proven
# expected failure: A race that needs just one setup input is proven, if that input's row enables a peer
services:
  seats:
    tables:
      trips: {key: trip_id, columns: {status: [open, full]}, initial: present}
      reservations: {key: reservation_id, columns: {trip_id: string}, initial: absent}
      counts: {key: trip_id, columns: {free: int}, initial: present}
    operations:
      reserve:
        request: {fields: {reservation_id: string, trip_id: string}, identity: reservation_id}
        steps:
          - transaction:
              - {insert: reservations, key: input.reservation_id, values: {trip_id: input.trip_id}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: trips, key: input.trip_id, set: {status: full}}}
      release:
        request: {fields: {reservation_id: string}, identity: reservation_id}
        steps:
          - transaction:
              - {read: reservations, key: input.reservation_id, as: reservation}
              - {update: counts, key: reservation.trip_id, set: {free: row.free + 1}}
      audit:
        request: {fields: {request_id: string, trip_id: string, correction: int}, identity: request_id}
        steps:
          - {read: counts, key: input.trip_id, as: count}
          - transaction:
              - {update: counts, key: input.trip_id, set: {free: count.free + input.correction}}
              - {update: trips, key: input.trip_id, set: {status: open}}
runtime:
  operations:
    seats.audit: {routing: {key: trip_id}, pool: auditors}
    seats.release: {routing: round_robin}
    seats.reserve: {routing: round_robin}
  pools:
    auditors: {concurrency: 1, handoff: exclusive}
