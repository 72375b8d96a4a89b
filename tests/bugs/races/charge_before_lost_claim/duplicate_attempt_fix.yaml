# A slow duplicate of the payment reaches its write after the order has shipped. Its input had claimed the order.
# expect shop.pay/race_freedom: proven
topics:
  order_events: {fields: {order_id: string, kind: [paid, shipped]}, identity: [order_id, kind]}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, shipped]}, initial: present}
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status != new, then: {return: ok}}
          - {publish: order_events, values: {order_id: input.order_id, kind: paid}}
          - {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {update: orders, key: input.order_id, where: row.status == paid, set: {status: shipped}, as: is_paid}
              - if: is_paid
                then: {publish: order_events, outbox: events, values: {order_id: input.order_id, kind: shipped}}
runtime:
  operations:
    shop.pay: {routing: round_robin}
    shop.ship: {routing: round_robin}
