# A cancellation between the two updates is overwritten.
# expect shop.ship/race_freedom: not_proven
# expected failure: Check, then act is proven race free if the check is the `where` of a write and not a `read`
topics:
  packed: {fields: {order_id: string, parcel_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [paid, shipped, cancelled], parcel_id: {optional: string}}, initial: present}
    operations:
      ship:
        subscribe: packed
        steps:
          - {update: orders, key: input.order_id, where: row.status == paid, set: {parcel_id: input.parcel_id}, as: is_paid}
          - {if: not is_paid, then: {return: skipped}}
          - {call: carrier, key: input.order_id}
          - {update: orders, key: input.order_id, set: {status: shipped}}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, where: row.status == paid, set: {status: cancelled}}
runtime:
  operations:
    shop.ship: {delivery: at_least_once, routing: round_robin}
    shop.cancel: {routing: round_robin}
