# The base accepts that an optional notice to the carrier can be lost. After a timeout, the sweeper
# repeats the booking. The edit deletes the sweeper's call, so a booking that timed out is marked as
# booked and never reaches the carrier.
# expect exit: 3
externals:
  carrier: {idempotency: by_key, once_per: step}
services:
  dispatch:
    tables:
      bookings: {key: order_id, columns: {status: [new, booked]}, initial: absent}
      notices: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      book:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: bookings, key: input.order_id, values: {status: new}, on_conflict: ignore}
          - {insert: notices, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: is_new, then: {call: carrier, key: [notice, input.order_id]}}
          - {call: carrier, key: [booking, input.order_id], on_timeout: {return: accepted}}
          - {update: bookings, key: input.order_id, where: row.status == new, set: {status: booked}}
        accept: {requirement: recoverability, target: carrier, reason: The notice is optional.}
      sweep:
        poll: {table: bookings, where: row.status == new and expired()}
        steps:
          - {update: bookings, key: input.order_id, where: row.status == new, set: {status: booked}}
