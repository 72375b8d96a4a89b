# Fan-out race in one service on the same event.
# expect shop.s/recoverability: not_proven
topics:
  placed:
    fields: {order_id: string}
    identity: [order_id]
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  g:
    operations:
      buy:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - publish: placed
          values: {order_id: input.order_id}
          outbox: out
  shop:
    tables:
      orders: {key: order_id, initial: absent}
    operations:
      save:
        subscribe: placed
        steps:
        - {insert: orders, key: input.order_id, on_conflict: ignore}
      s:
        subscribe: placed
        steps:
        - {read: orders, key: input.order_id, as: r}
        - if: not exists(r)
          then:
          - {return: ok}
        - {call: carrier, key: input.order_id}
runtime:
  operations:
    g.buy: {routing: round_robin}
    shop.save: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.s: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  services:
    g: {connection_loss: excluded, lock_wait: bounded}
    shop: {connection_loss: excluded, lock_wait: bounded}
  externals:
    carrier: {late_calls: excluded}
