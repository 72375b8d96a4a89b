# Faulty variant (model-labelled) of r22: r16 with a receiver that stores a generated provider key for each message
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
        - transaction:
          - update: picks
            where: row.status == new
            set: {status: shipped}
            as: u
            key: [input.order_id]
          - if: u
            then:
            - publish: ship
              outbox: o
              values: {message_id: fresh(), order_id: input.order_id}
  b:
    tables:
      tokens:
        key: [event_id]
        columns: {token: string}
        bookkeeping: true
        initial: absent
    operations:
      c:
        subscribe: ship
        steps:
        - insert: tokens
          key: [input.message_id]
          values: {token: fresh()}
          on_conflict: ignore
        - read: tokens
          key: [input.message_id]
          as: k
        - call: carrier
          key: [k.token]
          values: {order: input.order_id}
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
    app.w: {routing: round_robin}
    b.c: {routing: round_robin, delivery: at_least_once}
