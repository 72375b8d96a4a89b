# Faulty variant (model-labelled) of r17: sweeper calls the provider while the message is in flight
# expect app.h/idempotency: not_proven
topics:
  ship:
    fields: {message_id: string, order_id: string}
    identity: [message_id]
externals:
  carrier: {idempotency: by_key}
services:
  app:
    tables:
      picks:
        key: [order_id]
        columns:
          status: [new, paid, shipped, cancelled]
        initial: absent
    operations:
      h:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - insert: picks
            values: {status: new}
            on_conflict: ignore
            as: n
            key: [input.order_id]
          - if: n
            then:
            - publish: ship
              outbox: o
              values: {message_id: fresh(), order_id: input.order_id}
      w:
        poll: {table: picks, where: row.status == new and expired()}
        steps:
        - call: carrier
          key: [input.order_id]
          values: {order: input.order_id}
        - update: picks
          set: {status: shipped}
          key: [input.order_id]
  b:
    tables: {}
    operations:
      c:
        subscribe: ship
        steps:
        - call: carrier
          key: [input.message_id]
          values: {order: input.order_id}
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
    app.w: {routing: round_robin}
    b.c: {routing: round_robin, delivery: at_least_once}
