# A race needs a row of a third operation, and the model raises its bound on inputs.
# expect shop.ship/race_freedom: not_proven
services:
  shop:
    tables:
      orders:
        key: order_id
        columns:
          status: [paid, shipped, cancelled]
      approvals: {key: order_id, initial: absent}
    operations:
      approve:
        request:
          fields: {order_id: string}
          identity: order_id
        steps: {insert: approvals, key: input.order_id, on_conflict: ignore}
      ship:
        request:
          fields: {order_id: string}
          identity: order_id
        steps:
        - {read: orders, key: input.order_id, as: order}
        - if: order.status == paid
          then:
            update: orders
            key: input.order_id
            set: {status: shipped}
      cancel:
        request:
          fields: {order_id: string}
          identity: order_id
        steps:
        - {read: approvals, key: input.order_id, as: approval}
        - if: exists(approval)
          then:
            update: orders
            key: input.order_id
            where: row.status == paid
            set: {status: cancelled}
bounds: {inputs: 3}
