# Lookup before a call under a lock; the bug's lock is a lease.
# expect psp/once_per: disproven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
  charges: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: none, once_per: order_id}
services:
  orders:
    operations:
      forward: {subscribe: placed, steps: [{publish: charges, values: {order_id: input.order_id}}]}
  billing:
    operations:
      pay:
        subscribe: charges
        steps:
          - lock: order
            key: input.order_id
            lifetime: ttl
            steps:
              - {lookup: psp, key: input.order_id, as: previous}
              - if: not exists(previous)
                then: [{call: psp, key: input.order_id}]
runtime:
  externals: {psp: {late_calls: excluded}}
  services: {billing: {connection_loss: excluded, lock_wait: bounded}}
  operations:
    billing.pay: {delivery: at_least_once}
    orders.forward: {delivery: at_least_once}
