# The writer publishes before its insert, and its only caller forwards a message.
# expect w.s/recoverability: not_proven
topics:
  placed:
    fields: {order_id: string}
    identity: [order_id]
  paid:
    fields: {order_id: string}
    identity: [order_id]
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  db:
    tables:
      orders: {key: order_id, initial: absent}
    operations:
      save:
        request:
          fields: {order_id: string}
          identity: order_id
        steps:
        - publish: paid
          values: {order_id: input.order_id}
        - {insert: orders, key: input.order_id, on_conflict: ignore}
      get:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - {read: orders, key: input.order_id, as: r}
        - if: not exists(r)
          then:
          - {return: missing}
  w:
    operations:
      s:
        subscribe: paid
        steps:
        - call: db.get
          values: {order_id: input.order_id}
          as: q
          bookkeeping: true
        - if: q.outcome == missing
          then:
          - {return: ok}
        - {call: carrier, key: input.order_id}
  gateway:
    operations:
      forward:
        subscribe: placed
        steps:
          call: db.save
          values: {order_id: input.order_id}
runtime:
  operations:
    db.get: {routing: round_robin, early_inputs: possible}
    w.s: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  services:
    db: {connection_loss: excluded, lock_wait: bounded}
    w: {connection_loss: excluded, lock_wait: bounded}
  externals:
    carrier: {late_calls: excluded}
