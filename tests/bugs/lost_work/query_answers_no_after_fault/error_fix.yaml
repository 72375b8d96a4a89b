# The query fails on an error.
# expect w.s/recoverability: proven
topics:
  paid:
    fields: {order_id: string}
    identity: [order_id]
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  db:
    tables:
      orders: {key: order_id, initial: present}
    operations:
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
runtime:
  operations:
    db.get: {routing: round_robin, early_inputs: excluded}
    w.s: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    db: {connection_loss: excluded, lock_wait: bounded}
    w: {connection_loss: excluded, lock_wait: bounded}
  externals:
    carrier: {late_calls: excluded}
