# Two entry points test; each is keyed by order; different commands.
# expect shop.card/race_freedom: not_proven
topics:
  ccard:
    fields: {order_id: string}
    identity: [order_id]
  cwire:
    fields: {order_id: string}
    identity: [order_id]
  paid:
    fields: {order_id: string}
    identity: [order_id]
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
  bank: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders:
        key: order_id
        initial: present
        columns:
          status: [new, paid, shipped, cancelled]
    operations:
      card:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - {read: orders, key: input.order_id, as: r}
        - if: r.status != new
          then:
          - {return: ok}
        - publish: ccard
          values: {order_id: input.order_id}
          outbox: out
      wire:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - {read: orders, key: input.order_id, as: r}
        - if: r.status != new
          then:
          - {return: ok}
        - publish: cwire
          values: {order_id: input.order_id}
          outbox: out
      done:
        subscribe: paid
        steps:
        - update: orders
          key: input.order_id
          set: {status: paid}
  p:
    operations:
      card:
        subscribe: ccard
        steps:
        - {call: psp, key: input.order_id}
        - publish: paid
          values: {order_id: input.order_id}
          outbox: out
      wire:
        subscribe: cwire
        steps:
        - {call: bank, key: input.order_id}
        - publish: paid
          values: {order_id: input.order_id}
          outbox: out
runtime:
  operations:
    shop.card: {routing: round_robin}
    shop.wire: {routing: round_robin}
    p.card: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    p.wire: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.done: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
    p: {connection_loss: excluded, lock_wait: bounded}
  externals:
    psp: {late_calls: excluded}
    bank: {late_calls: excluded}
