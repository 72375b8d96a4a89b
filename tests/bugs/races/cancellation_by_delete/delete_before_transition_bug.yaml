# A cancellation deletes the paid order after the call of the carrier, so a cancelled order ships.
# expect shop.do_ship/race_freedom: not_proven
topics:
  ship: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [paid, shipped]}}
    operations:
      request_shipping:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status == paid, then: {publish: ship, values: {order_id: input.order_id}}}
      do_ship:
        subscribe: ship
        steps:
          - {call: carrier, key: input.order_id}
          - {update: orders, key: input.order_id, where: row.status == paid, set: {status: shipped}}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {delete: orders, key: input.order_id, where: row.status == paid}
runtime: {operations: {shop.do_ship: {delivery: at_least_once, early_inputs: excluded}}}
