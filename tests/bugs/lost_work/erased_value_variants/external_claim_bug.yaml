# A key in an external store claims the message, as SETNX does, and the retry finds it.
# expect shop.ship/recoverability: not_proven
externals:
  carrier: {idempotency: by_key}
  redis: {idempotency: by_key, on_duplicate: exists}
services:
  shop:
    operations:
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: redis, key: input.order_id, as: claim, bookkeeping: true}
          - {if: claim.outcome == exists, then: {return: ok}}
          - {call: carrier, key: input.order_id}
