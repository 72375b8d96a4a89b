# A reset would take more inputs than any search has, but the inbox stops each repeat.
# expect fleet.advance/idempotency: proven
services:
  fleet:
    tables:
      inbox: {key: request_id, bookkeeping: true, initial: absent}
      trucks: {key: truck_id, columns: {status: [a, b, c, d, e, f], trips: int}, initial: {status: a}}
    operations:
      advance:
        request: {fields: {request_id: string, action: [1, 2, 3, 4, 5, 6]}, identity: request_id}
        steps:
          transaction:
            - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
            - {if: not is_new, then: {return: ok}}
            - match: input.action
              cases:
                1: {update: trucks, key: main, where: row.status == a, set: {status: b, trips: row.trips + 1}}
                2: {update: trucks, key: main, where: row.status == b, set: {status: c}}
                3: {update: trucks, key: main, where: row.status == c, set: {status: d}}
                4: {update: trucks, key: main, where: row.status == d, set: {status: e}}
                5: {update: trucks, key: main, where: row.status == e, set: {status: f}}
                6: {update: trucks, key: main, where: row.status == f, set: {status: a}}
