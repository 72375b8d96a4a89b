# No execution has four rows.
# The labels are model-labelled.
# expect s.book/invariants: not_disproven
services:
  s:
    tables:
      slots: {key: [truck_id, booking_id], columns: {number: int}, initial: absent, invariant: row.number <= 3}
    operations:
      book:
        request: {fields: {booking_id: string, truck_id: string}, identity: booking_id}
        steps:
          - transaction:
              - {read: slots, prefix: input.truck_id, as: earlier}
              - {if: earlier.count == 3, then: {return: full}}
              - {insert: slots, key: [input.truck_id, input.booking_id], values: {number: earlier.count + 1}, on_conflict: ignore}
            isolation: serializable
