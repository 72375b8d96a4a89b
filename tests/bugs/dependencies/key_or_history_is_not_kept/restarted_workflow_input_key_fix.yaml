# A second run sends the same key.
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
          - let: {charge_key: input.order_id}
          - {call: psp, key: charge_key}
