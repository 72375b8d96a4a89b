# A callee repeats the charge of a workflow, after a wait that can outlast the key.
# expect psp/once_per: not_proven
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
          - {call: billing.charge, values: {order_id: input.order_id}}
      approve:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {signal: run, name: approved, key: input.order_id}
  billing:
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: psp, key: [charge, input.order_id], values: {action: charge}}
runtime:
  operations:
    orders.run: {retry_window: 1h, delivery: at_least_once, restarts: excluded}
    billing.charge: {retry_window: 1h}
