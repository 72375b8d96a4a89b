# Early event: bill a zero total.
# expect shop.d/recoverability: not_proven
topics:
  priced:
    fields:
      order_id: string
      amount:
        int: {min: 1}
    identity: [order_id]
  go:
    fields: {order_id: string}
    identity: [order_id]
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      ords:
        key: order_id
        columns: {total: int}
        initial: {total: 0}
    operations:
      a:
        subscribe: priced
        steps:
        - update: ords
          key: input.order_id
          set: {total: input.amount}
      d:
        subscribe: go
        steps:
        - {read: ords, key: input.order_id, as: r}
        - call: psp
          key: input.order_id
          values: {total: r.total}
runtime:
  operations:
    shop.a: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.d: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
  externals:
    psp: {late_calls: excluded}
