# Gateway swallows the timeout of a query and says missing.
# expect w.s/recoverability: not_proven
topics:
  paid:
    fields: {order_id: string}
    identity: [order_id]
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  st:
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
  db:
    operations:
      get:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - call: st.get
          values: {order_id: input.order_id}
          as: q
          bookkeeping: true
          on_timeout:
          - {return: missing}
        - if: q.outcome == missing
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
    st.get: {routing: round_robin, early_inputs: excluded}
    db.get: {routing: round_robin, early_inputs: excluded}
    w.s: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    st: {connection_loss: excluded, lock_wait: bounded}
    db: {connection_loss: excluded, lock_wait: bounded}
    w: {connection_loss: excluded, lock_wait: bounded}
  externals:
    carrier: {late_calls: excluded}
