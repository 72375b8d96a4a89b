# A repeat of the request starts the closed workflow again, which charges under a new key.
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
