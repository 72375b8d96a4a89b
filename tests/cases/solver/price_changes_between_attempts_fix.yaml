# The invoice fixes the price, and each attempt charges that.
# expect shop.pay/recoverability: proven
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
          - {insert: invoices, key: input.order_id, values: {amount: price.amount}, on_conflict: ignore}
          - {read: invoices, key: input.order_id, as: invoice}
          - {call: psp, key: input.order_id, values: {amount: invoice.amount}}
