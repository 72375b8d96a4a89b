# `ship` overtakes `pay`, which replaces the `null` in `paid_at`.
# expect shop.ship/recoverability: disproven
topics:
  paid: &order {fields: {order_id: string}, identity: order_id}
  packed: *order
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {paid_at: {optional: string}}, initial: present}
    operations:
      pay:
        subscribe: paid
        steps: {update: orders, key: input.order_id, where: row.paid_at == null, set: {paid_at: fresh()}}
      ship:
        subscribe: packed
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: order.paid_at != null, then: {call: carrier, key: input.order_id}}
runtime:
  operations:
    shop.ship: {delivery: at_least_once, early_inputs: possible}
