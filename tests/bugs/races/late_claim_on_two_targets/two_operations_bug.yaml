# An order is shipped and refunded, since both operations act before their claim.
# expect shop.ship/race_freedom: disproven
# expect shop.cancel/race_freedom: disproven
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [paid, shipped, cancelled]}, initial: present}
    operations:
      ship:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status != paid, then: {return: ok}}
          - {call: carrier, key: input.order_id}
          - {update: orders, key: input.order_id, where: row.status == paid, set: {status: shipped}}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status != paid, then: {return: ok}}
          - {call: psp, key: input.order_id}
          - {update: orders, key: input.order_id, where: row.status == paid, set: {status: cancelled}}
runtime: {operations: {shop.ship: {routing: round_robin}, shop.cancel: {routing: round_robin}}}
