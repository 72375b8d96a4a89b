# `ship` overtakes `pay`, finds the order unpaid and is acknowledged. Its only work is a call.
# expect shop.ship/recoverability: disproven
topics:
  paid: &order {fields: {order_id: string}, identity: order_id}
  packed: *order
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid]}, initial: present}
    operations:
      pay:
        subscribe: paid
        steps: {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
      ship:
        subscribe: packed
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.status == paid, then: {call: carrier, key: input.order_id}}
runtime:
  operations:
    shop.ship: {delivery: at_least_once, early_inputs: possible}
