# Shipping reads the status from a replica, and ships an order that was cancelled and refunded before.
# expect orders.ship/race_freedom: not_proven
externals:
  carrier: {idempotency: by_key}
services:
  orders:
    tables:
      orders:
        key: [order_id]
        columns:
          status: [paid, cancelled]
        initial: {status: paid}
      refunds:
        key: [order_id]
        initial: absent
    operations:
      cancel:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - update: orders
            key: input.order_id
            where: row.status == paid
            set: {status: cancelled}
            as: is_first
          - if: is_first
            then: {insert: refunds, key: input.order_id, on_conflict: ignore}
      ship:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - {read: orders, key: input.order_id, lagging: true, as: order}
        - if: order.status == paid
          then: {call: carrier, key: input.order_id}
runtime:
  operations:
    orders.cancel: {routing: round_robin}
    orders.ship: {routing: round_robin}
