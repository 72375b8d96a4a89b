# A callee marks the order, so the retry skips the shipment.
# expect shop.ship/recoverability: not_proven
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [paid, shipped]}, initial: present}
    operations:
      mark:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, set: {status: shipped}}
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status == shipped, then: {return: ok}}
          - {call: shop.mark, values: {order_id: input.order_id}}
          - {call: carrier, key: input.order_id}
