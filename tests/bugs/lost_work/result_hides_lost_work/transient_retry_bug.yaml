# The inbox row commits before a call whose transient outcome fails the attempt.
# expect shop.ship/recoverability: not_proven
externals:
  carrier: {idempotency: by_key, transient_outcomes: busy}
services:
  shop:
    tables:
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: {return: ok}}
          - {call: carrier, key: input.order_id, as: reply}
          - {if: reply.outcome == busy, then: {fail: busy}}
