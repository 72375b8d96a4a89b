# Only the payment's row depends on the outcome of the charge, so a declined order is shipped.
# expect orders.place/recoverability: not_proven
externals:
  psp: {idempotency: by_key, once_per: order_id, outcomes: [ok, declined], failed_outcomes: declined}
  carrier: {idempotency: by_key, once_per: order_id}
services:
  orders:
    tables:
      payments: {key: order_id, initial: absent}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: charge}
          - {if: charge.outcome == ok, then: {insert: payments, key: input.order_id, on_conflict: ignore}}
          - {call: carrier, key: input.order_id}
