# The cancellation is retried until the booking is recorded.
# expect app.cancel/recoverability: proven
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
          status: [open, booked, cancelled]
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
        - {read: orders, key: input.order_id, as: order}
        - if: not exists(order) or order.status == open
          then:
          - {fail: retry}
        - {call: carrier_cancel, key: input.order_id}
        - update: orders
          key: input.order_id
          where: row.status == booked
          set: {status: cancelled}
      book:
        subscribe: placed
        steps:
        - {call: carrier, key: input.order_id}
        - update: orders
          key: input.order_id
          where: row.status == open
          set: {status: booked}
runtime:
  operations:
    app.place: {routing: round_robin}
    app.cancel: {routing: round_robin}
    app.book: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
