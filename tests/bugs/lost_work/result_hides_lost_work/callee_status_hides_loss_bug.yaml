# The work depends on the status of a callee, and follows the commit of the inbox row.
# expect shop.ship/recoverability: not_proven
externals:
  carrier: {idempotency: by_key}
services:
  risk:
    tables:
      blocks: {key: order_id}
    operations:
      test:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: blocks, key: input.order_id, as: block}
          - {if: exists(block), then: {return: blocked}}
  shop:
    tables:
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: {return: ok}}
          - {call: risk.test, values: {order_id: input.order_id}, bookkeeping: true, as: risk}
          - {if: risk.outcome == ok, then: {call: carrier, key: input.order_id}}
