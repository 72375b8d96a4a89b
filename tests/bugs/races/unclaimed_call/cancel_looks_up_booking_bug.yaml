# The cancellation finds no booking while the call is about to be sent, so the truck stays booked.
# expect dispatch.book/race_freedom: not_proven
externals:
  carrier: {idempotency: by_key}
  carrier_voids: {idempotency: by_key}
services:
  dispatch:
    tables:
      loads:
        key: [load_id]
        columns: {is_cancelled: bool}
        initial: {is_cancelled: false}
    operations:
      book:
        request:
          fields: {load_id: string}
          identity: [load_id]
        steps:
        - {read: loads, key: input.load_id, as: load}
        - if: not load.is_cancelled
          then: {call: carrier, key: input.load_id}
      cancel:
        request:
          fields: {load_id: string}
          identity: [load_id]
        steps:
        - update: loads
          key: input.load_id
          set: {is_cancelled: true}
        - {lookup: carrier, key: input.load_id, as: booking}
        - if: exists(booking)
          then: {call: carrier_voids, key: input.load_id}
runtime:
  operations:
    dispatch.book: {routing: round_robin}
    dispatch.cancel: {routing: round_robin}
