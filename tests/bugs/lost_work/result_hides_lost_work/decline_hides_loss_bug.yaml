# The inbox row commits before the charge, and a decline is a rejection.
# expect shop.pay/recoverability: not_proven
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
services:
  shop:
    tables:
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: {return: duplicate, rejected: true}}
          - {call: psp, key: input.order_id}
