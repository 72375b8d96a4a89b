# Early event ships with a null address.
# expect shop.d/recoverability: not_proven
topics:
  assigned:
    fields: {order_id: string, addr: string}
    identity: [order_id]
  go:
    fields: {order_id: string}
    identity: [order_id]
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      loads:
        key: order_id
        columns:
          addr: {optional: string}
        initial: {addr: null}
    operations:
      a:
        subscribe: assigned
        steps:
        - update: loads
          key: input.order_id
          set: {addr: input.addr}
      d:
        subscribe: go
        steps:
        - {read: loads, key: input.order_id, as: r}
        - call: carrier
          key: input.order_id
          values: {addr: r.addr}
runtime:
  operations:
    shop.a: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.d: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
  externals:
    carrier: {late_calls: excluded}
