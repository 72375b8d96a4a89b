# The shipment is published only if the update matched.
# expect shop.ship/race_freedom: proven
topics:
  shipments: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [paid, shipped, cancelled]}, initial: {status: paid}}
    operations:
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
        - transaction:
          - {update: orders, key: input.order_id, where: row.status == paid, set: {status: shipped}, as: is_shipped}
          - if: is_shipped
            then: {publish: shipments, outbox: events, values: {order_id: input.order_id}}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
        - {update: orders, key: input.order_id, where: row.status == paid, set: {status: cancelled}}
runtime:
  operations:
    shop.ship: {routing: round_robin}
    shop.cancel: {routing: round_robin}
