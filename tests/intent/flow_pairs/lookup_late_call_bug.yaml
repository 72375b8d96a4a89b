# Lookup before a call under a session lock; the bug's provider can apply a call late.
# expect psp/once_per: disproven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: none, once_per: order_id}
services:
  billing:
    operations:
      pay:
        subscribe: placed
        steps:
          - lock: order
            key: input.order_id
            lifetime: session
            steps:
              - {lookup: psp, key: input.order_id, as: previous}
              - if: not exists(previous)
                then: [{call: psp, key: input.order_id}]
runtime:
  externals: {psp: {late_calls: possible}}
  services: {billing: {connection_loss: excluded, lock_wait: bounded}}
  operations:
    billing.pay: {delivery: at_least_once}
