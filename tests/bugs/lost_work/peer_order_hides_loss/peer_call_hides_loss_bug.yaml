# The inbox row commits before a call that is made only if a peer has sent the same key first.
# expect shop.pay/recoverability: not_proven
externals:
  psp: {idempotency: by_key, on_duplicate: duplicate}
  alerts: {idempotency: by_key}
services:
  shop:
    tables:
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: psp, key: input.order_id}
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id, as: payment, bookkeeping: true}
          - {if: payment.outcome != duplicate, then: {return: ok}}
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: is_new, then: {call: alerts, key: input.order_id}}
