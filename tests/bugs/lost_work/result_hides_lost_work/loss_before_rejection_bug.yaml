# After a decline, the hold is marked as released before the call that releases it.
# expect shop.pay/recoverability: not_proven
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  stock: {idempotency: by_key}
  release: {idempotency: by_key}
services:
  shop:
    tables:
      undone: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: stock, key: input.order_id, as: hold}
          - {call: psp, key: input.order_id, as: payment}
          - if: payment.outcome == declined
            then:
              - {insert: undone, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {call: release, key: input.order_id, compensates: hold}}
              - {return: declined, rejected: true}
