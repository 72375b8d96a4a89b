# A workflow uses no key on both sides of its wait.
# expect psp/once_per: proven
# expect orders.run/idempotency: proven
externals:
  psp: {idempotency: by_key, retention: 24h, once_per: [order_id, action]}
services:
  orders:
    operations:
      run:
        request: {fields: {order_id: string}, identity: order_id}
        durable: true
        steps:
          - {call: psp, key: [charge, input.order_id], values: {action: charge}}
          - {wait: approved}
          - {call: psp, key: [capture, input.order_id], values: {action: capture}}
      approve:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {signal: run, name: approved, key: input.order_id}
runtime:
  operations:
    orders.run: {retry_window: 1h, delivery: at_least_once, restarts: excluded}
