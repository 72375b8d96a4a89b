# The inbox row commits before the shipment, and a peer can cancel the order first.
# expect shop.ship/recoverability: not_proven
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [paid, cancelled]}, initial: {status: paid}}
      inbox: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, set: {status: cancelled}}
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status == cancelled, then: {return: ok}}
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: is_new, then: {call: carrier, key: input.order_id}}
