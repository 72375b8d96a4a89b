# The inbox row commits before a refund that is made only if a lookup finds the charge.
# expect shop.refund/recoverability: not_proven
externals:
  psp: {idempotency: by_key}
  refunds: {idempotency: by_key}
services:
  shop:
    tables:
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: psp, key: input.order_id}
      refund:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: {return: ok}}
          - {lookup: psp, key: input.order_id, as: charge}
          - {if: exists(charge), then: {call: refunds, key: input.order_id}}
