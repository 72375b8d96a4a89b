# `ship` overtakes `pay`, which sets a Boolean column. Its update misses, and the message is acknowledged.
# expect shop.ship/recoverability: disproven
topics:
  paid: &order {fields: {order_id: string}, identity: order_id}
  packed: *order
services:
  shop:
    tables:
      orders: {key: order_id, columns: {is_paid: bool, is_shipped: bool}, initial: present}
    operations:
      pay:
        subscribe: paid
        steps: {update: orders, key: input.order_id, where: not row.is_paid, set: {is_paid: true}}
      ship:
        subscribe: packed
        steps: {update: orders, key: input.order_id, where: row.is_paid and not row.is_shipped, set: {is_shipped: true}}
runtime:
  operations:
    shop.ship: {delivery: at_least_once, early_inputs: possible}
