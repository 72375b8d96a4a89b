# A workflow repeats its charge after a wait that can outlast the provider's key.
# expect psp/once_per: not_proven
# expect orders.run/idempotency: not_proven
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
          - {call: psp, key: [charge, input.order_id], values: {action: charge}}
      approve:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {signal: run, name: approved, key: input.order_id}
runtime:
  operations:
    orders.run: {retry_window: 1h, delivery: at_least_once, restarts: excluded}
