# The inbox row commits before the shipment, which needs rows that a peer adds under a prefix.
# expect shop.ship/recoverability: not_proven
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      lines: {key: [order_id, sku], initial: absent}
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      add:
        request: {fields: {order_id: string, sku: string}, identity: [order_id, sku]}
        steps: {insert: lines, key: [input.order_id, input.sku], on_conflict: ignore}
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: lines, prefix: input.order_id, as: lines}
          - {if: lines.count == 0, then: {return: empty}}
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: is_new, then: {call: carrier, key: input.order_id}}
