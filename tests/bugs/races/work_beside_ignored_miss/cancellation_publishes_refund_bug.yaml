# Two requests cancel one booking, and each publishes its refund.
# expect shop.cancel/race_freedom: not_proven
topics:
  refunds: {fields: {event_id: string, booking_id: string}, identity: event_id}
services:
  shop:
    tables:
      bookings: {key: booking_id, columns: {status: [active, cancelled]}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      cancel:
        request: {fields: {request_id: string, booking_id: string}, identity: request_id}
        steps:
        - transaction:
          - {insert: inbox, key: [cancel, input.request_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: bookings, key: input.booking_id, where: row.status == active, set: {status: cancelled}}
            - {publish: refunds, outbox: events, values: {event_id: input.request_id, booking_id: input.booking_id}}
runtime:
  operations:
    shop.cancel: {routing: round_robin}
