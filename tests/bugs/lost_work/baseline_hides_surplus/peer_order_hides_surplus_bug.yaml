# A prepaid order is shipped without a charge. A redelivery finds it shipped, and charges it.
# expect shop.ship/idempotency: not_proven
# expected failure: A redelivery charges an order that is already paid, and idempotency is proven
topics:
  shipments: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, prepaid, shipped]}, initial: {status: new}}
    operations:
      prepay:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, where: row.status == new, set: {status: prepaid}}
      ship:
        subscribe: shipments
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status != prepaid, then: {call: psp, key: input.order_id}}
          - {update: orders, key: input.order_id, set: {status: shipped}}
runtime:
  operations:
    shop.ship: {delivery: at_least_once}
