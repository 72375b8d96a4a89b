# The booking voids itself after a cancellation, and the cancellation voids a finished booking. That is correct.
# expect dispatch.book/recoverability: proven
# expect dispatch.cancel/recoverability: proven
externals:
  carrier: {idempotency: by_key}
  carrier_voids: {idempotency: by_key}
services:
  dispatch:
    tables:
      loads:
        key: [load_id]
        columns: {is_booked: bool, is_cancelled: bool}
        initial: {is_booked: false, is_cancelled: false}
    operations:
      book:
        request:
          fields: {load_id: string}
          identity: [load_id]
        steps:
        - {call: carrier, key: input.load_id}
        - update: loads
          key: input.load_id
          set: {is_booked: true}
        - {read: loads, key: input.load_id, as: load}
        - if: load.is_cancelled
          then: {call: carrier_voids, key: input.load_id}
      cancel:
        request:
          fields: {load_id: string}
          identity: [load_id]
        steps:
        - update: loads
          key: input.load_id
          set: {is_cancelled: true}
        - {read: loads, key: input.load_id, as: load}
        - if: load.is_booked
          then: {call: carrier_voids, key: input.load_id}
runtime:
  operations:
    dispatch.book: {routing: round_robin}
    dispatch.cancel: {routing: round_robin}
