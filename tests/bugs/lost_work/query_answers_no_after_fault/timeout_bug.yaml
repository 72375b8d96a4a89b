# The fraud service answers deny after a timeout of its provider; the paid order never ships.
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
  fr:
    operations:
      check:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - call: check
          values: {order_id: input.order_id}
          as: c
          on_timeout:
          - {return: deny}
        - if: c.outcome == deny
          then:
          - {return: deny}
  w:
    operations:
      s:
        subscribe: paid
        steps:
        - call: fr.check
          values: {order_id: input.order_id}
          as: q
          bookkeeping: true
        - if: q.outcome == deny
          then:
          - {return: ok}
        - {call: carrier, key: input.order_id}
runtime:
  operations:
    fr.check: {routing: round_robin, early_inputs: excluded}
    w.s: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    fr: {connection_loss: excluded, lock_wait: bounded}
    w: {connection_loss: excluded, lock_wait: bounded}
  externals:
    check: {late_calls: excluded}
    carrier: {late_calls: excluded}
