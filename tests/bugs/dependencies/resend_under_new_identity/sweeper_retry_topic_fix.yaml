# Correct variant (model-labelled) of r18: sweeper resends on a retry topic
# expect app.h/idempotency: proven
topics:
  ship:
    fields: {message_id: string, order_id: string}
    identity: [message_id]
  ship_retry:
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
        - transaction:
          - update: picks
            where: row.status == new
            set: {status: shipped}
            as: u
            key: [input.order_id]
          - if: u
            then:
            - publish: ship_retry
              outbox: o
              values: {message_id: fresh(), order_id: input.order_id}
  b:
    tables: {}
    operations:
      c:
        subscribe: ship
        steps:
        - call: carrier
          key: [input.order_id]
          values: {order: input.order_id}
      d:
        subscribe: ship_retry
        steps:
        - call: carrier
          key: [input.order_id]
          values: {order: input.order_id}
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
    app.w: {routing: round_robin}
    b.c: {routing: round_robin, delivery: at_least_once}
    b.d: {routing: round_robin, delivery: at_least_once}
