# Two bookings both pass the conditional update, and both take the last slot.
# expect capacity.book/race_freedom: not_proven
# expected failure: Check, then act is proven race free if the check is the `where` of a write and not a `read`
services:
  capacity:
    tables:
      trucks: {key: truck_id, columns: {free: int, touched_at: string}, initial: present}
      bookings: {key: order_id, initial: absent}
    operations:
      book:
        request: {fields: {order_id: string, truck_id: string}, identity: order_id}
        steps:
          - {update: trucks, key: input.truck_id, where: row.free > 0, set: {touched_at: fresh()}, bookkeeping: true, as: has_slot}
          - {if: not has_slot, then: {return: full}}
          - transaction:
              - {insert: bookings, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: trucks, key: input.truck_id, set: {free: row.free - 1}}}
runtime:
  operations:
    capacity.book: {routing: round_robin}
