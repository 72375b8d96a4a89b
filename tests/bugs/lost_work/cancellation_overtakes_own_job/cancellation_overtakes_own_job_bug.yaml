# The carrier receives the cancellation before the booking.
# expect app.book/race_freedom: not_proven
topics:
  placed:
    fields: {order_id: string}
    identity: [order_id]
externals:
  carrier_cancel: {idempotency: by_key}
  carrier: {idempotency: by_key}
services:
  app:
    tables:
      orders:
        key: order_id
        columns:
          status: [open, cancelled]
        initial: absent
    operations:
      place:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - insert: orders
            key: input.order_id
            values: {status: open}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - publish: placed
              values: {order_id: input.order_id}
              outbox: events
      cancel:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - update: orders
          key: input.order_id
          where: row.status == open
          set: {status: cancelled}
        - {call: carrier_cancel, key: input.order_id}
      book:
        subscribe: placed
        steps:
        - {call: carrier, key: input.order_id}
runtime:
  operations:
    app.place: {routing: round_robin}
    app.cancel: {routing: round_robin}
    app.book: {delivery: at_least_once, routing: round_robin}
