# A repeat yields no identifier, and the retry stores null.
# expect shop.pay/recoverability: disproven
externals:
  psp: {idempotency: by_key, on_duplicate: duplicate}
services:
  shop:
    tables:
      payments: {key: order_id, columns: {charge_id: string}, initial: absent}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: charge}
          - {insert: payments, key: input.order_id, values: {charge_id: charge.id}, on_conflict: ignore}
