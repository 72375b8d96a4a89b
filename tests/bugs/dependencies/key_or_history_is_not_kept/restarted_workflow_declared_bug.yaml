# The engine is declared to start a closed workflow again.
# expect orders.fulfill/idempotency: not_proven
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  orders:
    operations:
      fulfill:
        request: {fields: {order_id: string}, identity: order_id}
        durable: true
        steps:
          - let: {charge_key: fresh()}
          - {call: psp, key: charge_key}
runtime:
  operations:
    orders.fulfill: {restarts: possible}
