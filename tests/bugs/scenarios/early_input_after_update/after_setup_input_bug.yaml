# `ship` waits for the row of `create`, but not for `pay`. The table starts empty, so that takes three inputs.
# expect shop.ship/recoverability: not_proven
topics:
  created: &order {fields: {order_id: string}, identity: order_id}
  paid: *order
  packed: *order
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, shipped]}, initial: absent}
    operations:
      create:
        subscribe: created
        steps: {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}
      pay:
        subscribe: paid
        steps: {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
      ship:
        subscribe: packed
        steps: {update: orders, key: input.order_id, where: row.status == paid, set: {status: shipped}}
runtime:
  operations:
    shop.ship: {delivery: at_least_once, early_inputs: possible}
