# After a timeout the amount is sent again under another key, unless the order is small.
# expect app.pay/idempotency: not_proven
topics:
  orders: {fields: {order_id: string, amount: int, is_trial: bool}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  app:
    operations:
      pay:
        subscribe: orders
        steps:
          - {if: input.is_trial, then: {let: {skip_retry: true}}}
          - {call: psp, key: [input.order_id, first], values: {amount: input.amount}, on_timeout: [], reconciles: true, as: r}
          - if: r.outcome == timeout and not skip_retry
            then: {call: psp, key: [input.order_id, second], values: {amount: input.amount}}
runtime:
  operations:
    app.pay: {delivery: at_least_once}
