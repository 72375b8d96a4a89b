# A callee claims the message, and answers `duplicate` to the retry.
# expect shop.ship/recoverability: not_proven
externals:
  carrier: {idempotency: by_key}
services:
  dedupe:
    tables:
      inbox: {key: order_id, initial: absent}
    operations:
      claim:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: {return: duplicate}}
  shop:
    operations:
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: dedupe.claim, values: {order_id: input.order_id}, as: claim, bookkeeping: true}
          - {if: claim.outcome == duplicate, then: {return: ok}}
          - {call: carrier, key: input.order_id}
