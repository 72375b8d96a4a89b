# A lookup yields the identifier, also after a repeat.
# expect shop.pay/recoverability: proven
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
          - {lookup: psp, key: input.order_id, as: stored}
          - {insert: payments, key: input.order_id, values: {charge_id: stored.id}, on_conflict: ignore}
