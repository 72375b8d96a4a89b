# Another service says whether the order is shipped, and is told so before the shipment.
# expect shop.ship/recoverability: not_proven
externals:
  carrier: {idempotency: by_key}
services:
  orders:
    tables:
      orders: {key: order_id, columns: {status: [paid, shipped]}, initial: present}
    operations:
      get:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status == shipped, then: {return: shipped}}
      mark:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, set: {status: shipped}}
  shop:
    operations:
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: orders.get, values: {order_id: input.order_id}, as: order, bookkeeping: true}
          - {if: order.outcome == shipped, then: {return: ok}}
          - {call: orders.mark, values: {order_id: input.order_id}}
          - {call: carrier, key: input.order_id}
