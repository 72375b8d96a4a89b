# `create` is the one setup input. `ship` reads `new`, `cancel` commits, and `ship` overwrites it.
# expect shop.ship/race_freedom: not_proven
# expected failure: A race that needs just one setup input is proven, if that input's row enables a peer
topics:
  created: {fields: {order_id: string}, identity: order_id}
  cancelled: {fields: {order_id: string}, identity: order_id}
  picked: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, shipped, cancelled]}, initial: absent}
      holds: {key: order_id, initial: absent}
    operations:
      create:
        subscribe: created
        steps:
          - transaction:
              - {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: holds, key: input.order_id}}
      cancel:
        subscribe: cancelled
        steps:
          - transaction:
              - {delete: holds, key: input.order_id, as: was_held}
              - if: was_held
                then: {update: orders, key: input.order_id, where: row.status == new, set: {status: cancelled}}
      ship:
        subscribe: picked
        steps:
          - {read: orders, key: input.order_id, as: order}
          - if: order.status == new
            then: {update: orders, key: input.order_id, set: {status: shipped}}
runtime:
  operations:
    shop.create: {delivery: at_least_once, routing: round_robin}
    shop.cancel: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
