# Each booking subtracts 1, and a refill adds any positive amount.
# The labels are model-labelled.
# expect s.book/invariants: not_proven
services:
  s:
    tables:
      trucks: {key: truck_id, columns: {used: int}, initial: {used: 0}}
      slots: {key: booking_id, columns: {number: int}, initial: absent, invariant: row.number >= -33}
      seen: {key: id, bookkeeping: true, initial: absent}
    operations:
      refill:
        request: {fields: {id: string, truck_id: string, size: {int: {min: 1}}}, identity: id}
        steps: {update: trucks, key: input.truck_id, set: {used: row.used + input.size}}
      book:
        request: {fields: {booking_id: string, truck_id: string}, identity: booking_id}
        steps:
          - transaction:
              - {insert: seen, key: input.booking_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {update: trucks, key: input.truck_id, set: {used: row.used - 1}}
                  - {read: trucks, key: input.truck_id, as: truck}
                  - {insert: slots, key: input.booking_id, values: {number: truck.used}}
