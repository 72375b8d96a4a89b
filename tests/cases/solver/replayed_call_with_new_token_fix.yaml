# Every attempt derives the same reference.
# expect shop.ship/recoverability: proven
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      shipments: {key: order_id, columns: {reference: string}, initial: absent}
    operations:
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - let: {reference: input.order_id}
          - {call: carrier, key: input.order_id, values: {reference: reference}}
          - {insert: shipments, key: input.order_id, values: {reference: reference}, on_conflict: ignore}
