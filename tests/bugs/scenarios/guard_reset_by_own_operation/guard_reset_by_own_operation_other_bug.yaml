# A generic transition endpoint: idle, loading, driving, idle. A late retry of the first request
# matches again, and bills a second trip.
# expect fleet.advance/idempotency: not_proven
# expected failure: A guard that the checked operation itself resets is not searched, so a double charge is proven idempotent
services:
  fleet:
    tables:
      trucks: {key: truck_id, columns: {status: [idle, loading, driving], billed_trips: int}}
    operations:
      advance:
        request:
          fields: {request_id: string, truck_id: string, action: [load, depart, arrive]}
          identity: request_id
        steps:
          - if: input.action == load
            then:
              - update: trucks
                key: input.truck_id
                where: row.status == idle
                set: {status: loading, billed_trips: row.billed_trips + 1}
          - if: input.action == depart
            then: {update: trucks, key: input.truck_id, where: row.status == loading, set: {status: driving}}
          - if: input.action == arrive
            then: {update: trucks, key: input.truck_id, where: row.status == driving, set: {status: idle}}
