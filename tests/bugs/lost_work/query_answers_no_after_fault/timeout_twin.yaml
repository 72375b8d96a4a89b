# The subscriber calls the provider itself.
# expect w.s/recoverability: not_proven
topics:
  paid:
    fields: {order_id: string}
    identity: [order_id]
externals:
  check:
    idempotency: read_only
    outcomes: [pass, deny]
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  w:
    operations:
      s:
        subscribe: paid
        steps:
        - call: check
          values: {order_id: input.order_id}
          as: c
          on_timeout:
          - {return: ok}
        - if: c.outcome == deny
          then:
          - {return: ok}
        - {call: carrier, key: input.order_id}
runtime:
  operations:
    w.s: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    w: {connection_loss: excluded, lock_wait: bounded}
  externals:
    check: {late_calls: excluded}
    carrier: {late_calls: excluded}
