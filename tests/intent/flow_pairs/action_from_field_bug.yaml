# One caller sends the action as a literal and another as a field; the bug's literal prefix differs from the action.
# expect psp/once_per: disproven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
  commands: {fields: {order_id: string, action: [charge, refund]}, identity: [order_id, action]}
externals:
  psp: {idempotency: by_key, once_per: [order_id, action]}
services:
  billing:
    operations:
      pay: {subscribe: placed, steps: [{call: psp, key: [pay, input.order_id], values: {action: charge}}]}
  admin:
    operations:
      apply: {subscribe: commands, steps: [{call: psp, key: [input.action, input.order_id], values: {action: input.action}}]}
runtime:
  operations:
    billing.pay: {delivery: at_least_once}
    admin.apply: {delivery: at_least_once}
