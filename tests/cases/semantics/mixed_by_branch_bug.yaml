# The discount ends between the attempts. The provider charges the first amount, and the invoice has the second.
# expect shop.pay/recoverability: disproven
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
          - {call: psp, key: input.order_id, values: {amount: amount}}
          - {insert: invoices, key: input.order_id, values: {amount: amount}, on_conflict: ignore}
