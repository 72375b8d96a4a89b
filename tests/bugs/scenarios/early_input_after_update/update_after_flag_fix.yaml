# `ship` fails until the order is paid.
# expect shop.ship/recoverability: proven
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
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: not order.is_paid, then: {fail: unpaid}}
          - {update: orders, key: input.order_id, where: not row.is_shipped, set: {is_shipped: true}}
runtime:
  operations:
    shop.pay: {delivery: at_least_once}
    shop.ship: {delivery: at_least_once, early_inputs: possible}
