# One entry point, with the origin as a field.
# expect shop.co/race_freedom: not_proven
topics:
  charge:
    fields: {order_id: string, origin: string}
    identity: [order_id, origin]
  paid:
    fields: {order_id: string}
    identity: [order_id]
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders:
        key: order_id
        initial: present
        columns:
          status: [new, paid, shipped, cancelled]
    operations:
      co:
        request:
          fields: {order_id: string, origin: string}
          identity: [order_id, origin]
        steps:
        - {read: orders, key: input.order_id, as: r}
        - if: r.status != new
          then:
          - {return: ok}
        - publish: charge
          values: {order_id: input.order_id, origin: input.origin}
          outbox: out
      done:
        subscribe: paid
        steps:
        - update: orders
          key: input.order_id
          set: {status: paid}
  p:
    operations:
      c:
        subscribe: charge
        steps:
        - call: psp
          key: [input.order_id, input.origin]
        - publish: paid
          values: {order_id: input.order_id}
          outbox: out
runtime:
  operations:
    shop.co: {routing: round_robin}
    p.c: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.done: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
    p: {connection_loss: excluded, lock_wait: bounded}
  externals:
    psp: {late_calls: excluded}
