# A cancellation during the carrier call sees no booking to void, and the truck stays booked.
# expect dispatch.book/race_freedom: not_proven
externals:
  carrier: {idempotency: by_key}
  carrier_voids: {idempotency: by_key}
services:
  dispatch:
    tables:
      loads:
        key: [load_id]
        columns:
          status: [new, booking, booked, cancelled]
        initial: {status: new}
    operations:
      book:
        request:
          fields: {load_id: string}
          identity: [load_id]
        steps:
        - update: loads
          key: input.load_id
          where: row.status in (new, booking)
          set: {status: booking}
          as: is_claimed
          bookkeeping: true
        - if: not is_claimed
          then: {return: ok}
        - {call: carrier, key: input.load_id}
        - update: loads
          key: input.load_id
          where: row.status == booking
          set: {status: booked}
          bookkeeping: true
      cancel:
        request:
          fields: {load_id: string}
          identity: [load_id]
        steps:
        - transaction:
          - {read: loads, key: input.load_id, for_update: true, as: load}
          - if: load.status == booked
            then: {call: carrier_voids, key: input.load_id}
          - update: loads
            key: input.load_id
            set: {status: cancelled}
runtime:
  operations:
    dispatch.book: {routing: round_robin}
    dispatch.cancel: {routing: round_robin}
