# The subscriber reads the table itself.
# expect w.s/recoverability: not_proven
topics:
  paid:
    fields: {order_id: string}
    identity: [order_id]
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  w:
    tables:
      orders: {key: order_id, initial: present}
    operations:
      s:
        subscribe: paid
        steps:
        - read: orders
          key: input.order_id
          as: r
          on_error:
          - {return: ok}
        - if: not exists(r)
          then:
          - {return: ok}
        - {call: carrier, key: input.order_id}
runtime:
  operations:
    w.s: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    w: {connection_loss: excluded, lock_wait: bounded}
  externals:
    carrier: {late_calls: excluded}
