# The customer is charged the old price, and the invoice has the new one.
# expect shop.pay/recoverability: disproven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      prices: {key: sku, columns: {amount: int}, initial: present}
      invoices: {key: order_id, columns: {amount: int}, initial: absent}
    operations:
      reprice:
        request: {fields: {request_id: string, sku: string, amount: int}, identity: request_id}
        steps: {update: prices, key: input.sku, set: {amount: input.amount}}
        requires: {idempotency: false}
      pay:
        request: {fields: {order_id: string, sku: string}, identity: order_id}
        steps:
          - {read: prices, key: input.sku, as: price}
          - {call: psp, key: input.order_id, values: {amount: price.amount}}
          - {insert: invoices, key: input.order_id, values: {amount: price.amount}, on_conflict: ignore}
