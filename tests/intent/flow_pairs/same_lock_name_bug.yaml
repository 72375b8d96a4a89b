# Two services take a lock of one name, which is private to each; the fix has one service.
# expect psp/once_per: disproven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: none, once_per: order_id}
x-steps: &steps
  - lock: order
    key: input.order_id
    lifetime: session
    steps:
      - {lookup: psp, key: input.order_id, as: previous}
      - {if: not exists(previous), then: [{call: psp, key: input.order_id}]}
services:
  billing:
    operations:
      pay: {subscribe: placed, steps: *steps}
  recovery:
    operations:
      pay_again: {subscribe: placed, steps: *steps}
runtime:
  externals: {psp: {late_calls: excluded}}
  services: {billing: {connection_loss: excluded}, recovery: {connection_loss: excluded}}
  operations:
    billing.pay: {delivery: at_least_once}
    recovery.pay_again: {delivery: at_least_once}
