# The lock is in the service.
# expect shop.s/recoverability: not_proven
topics:
  paid:
    fields: {u: string, order_id: string}
    identity: [order_id]
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    operations:
      s:
        subscribe: paid
        steps:
        - lock: l
          key: input.u
          lifetime: session
          steps:
          - {call: carrier, key: input.order_id}
          on_busy:
          - {return: ok}
runtime:
  operations:
    shop.s: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
  services:
    shop: {connection_loss: excluded, lock_wait: bounded}
  externals:
    carrier: {late_calls: excluded}
