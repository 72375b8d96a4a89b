# The engine rejects a second start.
# expect orders.fulfill/idempotency: proven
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
    orders.fulfill: {restarts: excluded}
