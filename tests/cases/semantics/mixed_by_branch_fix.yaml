# The invoice is stored first, and the charge uses its amount.
# expect shop.pay/recoverability: proven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      invoices: {key: order_id, columns: {amount: int}, initial: absent}
    operations:
      pay:
        request: {fields: {order_id: string, price: int, offer: int}, identity: order_id}
        steps:
          - {if: expired(), then: {let: {amount: input.price}}, else: {let: {amount: input.offer}}}
          - {insert: invoices, key: input.order_id, values: {amount: amount}, on_conflict: ignore}
          - {read: invoices, key: input.order_id, as: invoice}
          - {call: psp, key: input.order_id, values: {amount: invoice.amount}}
