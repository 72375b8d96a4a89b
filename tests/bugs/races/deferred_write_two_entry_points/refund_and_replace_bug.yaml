# Approve and reject both pass the test; one worker records the decision.
# expect shop.refund/race_freedom: not_proven
topics:
  refund:
    fields: {order_id: string}
    identity: [order_id]
  replace:
    fields: {order_id: string}
    identity: [order_id]
  closed:
    fields: {order_id: string}
    identity: [order_id]
externals:
  refunds: {idempotency: by_key, on_mismatch: replay}
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      claims:
        key: order_id
        initial: present
        columns:
          status: [open, closed]
    operations:
      refund:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - {read: claims, key: input.order_id, as: r}
        - if: r.status != open
          then:
          - {return: ok}
        - publish: refund
          values: {order_id: input.order_id}
          outbox: out
      replace:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - {read: claims, key: input.order_id, as: r}
        - if: r.status != open
          then:
          - {return: ok}
        - publish: replace
          values: {order_id: input.order_id}
          outbox: out
      done:
        subscribe: closed
        steps:
        - update: claims
          key: input.order_id
          set: {status: closed}
          where: row.status == open
  p:
    operations:
      r:
        subscribe: refund
        steps:
        - {call: refunds, key: input.order_id}
        - publish: closed
          values: {order_id: input.order_id}
          outbox: out
  w:
    operations:
      r:
        subscribe: replace
        steps:
        - {call: carrier, key: input.order_id}
        - publish: closed
          values: {order_id: input.order_id}
          outbox: out
runtime:
  operations:
    shop.refund: {routing: round_robin}
    shop.replace: {routing: round_robin}
    p.r: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    w.r: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.done: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
    p: {connection_loss: excluded, lock_wait: bounded}
    w: {connection_loss: excluded, lock_wait: bounded}
  externals:
    refunds: {late_calls: excluded}
    carrier: {late_calls: excluded}
