# The guard admits a 41st row, which no search reaches.
# The labels are model-labelled.
# expect s.book/invariants: not_proven
services:
  s:
    tables:
      slots: {key: [truck_id, booking_id], columns: {number: int}, initial: absent, invariant: row.number <= 40}
    operations:
      book:
        request: {fields: {booking_id: string, truck_id: string}, identity: booking_id}
        steps:
          - transaction:
              - {read: slots, prefix: input.truck_id, as: earlier}
              - {if: earlier.count > 40, then: {return: full}}
              - {insert: slots, key: [input.truck_id, input.booking_id], values: {number: earlier.count + 1}, on_conflict: ignore}
            isolation: serializable
