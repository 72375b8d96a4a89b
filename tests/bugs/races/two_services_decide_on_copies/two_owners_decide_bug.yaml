# Two services decide on their own copies of the status.
# expect shop.cancel/race_freedom: not_proven
topics:
  cancelled:
    fields: {order_id: string}
    identity: [order_id]
  ship:
    fields: {order_id: string}
    identity: [order_id]
externals:
  refunds: {idempotency: by_key}
services:
  shop:
    tables:
      orders:
        key: [order_id]
        columns:
          status: [new, paid, shipped, cancelled]
        initial: {status: new}
    operations:
      cancel:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - update: orders
            where: row.status == new
            set: {status: cancelled}
            as: is_cancelled
            key: [input.order_id]
          - if: is_cancelled
            then:
            - publish: cancelled
              outbox: events
              values: {order_id: input.order_id}
      on_shipped:
        subscribe: ship
        steps:
        - update: orders
          where: row.status == new
          set: {status: shipped}
          as: is_shipped
          key: [input.order_id]
  depot:
    tables:
      orders:
        key: [order_id]
        columns:
          status: [new, paid, shipped, cancelled]
        initial: {status: new}
    operations:
      ship:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - update: orders
            where: row.status == new
            set: {status: shipped}
            as: is_shipped
            key: [input.order_id]
          - if: is_shipped
            then:
            - publish: ship
              outbox: events
              values: {order_id: input.order_id}
      on_cancelled:
        subscribe: cancelled
        steps:
        - update: orders
          where: row.status == new
          set: {status: cancelled}
          as: is_cancelled
          key: [input.order_id]
  billing:
    operations:
      refund:
        subscribe: cancelled
        steps:
        - {call: refunds, key: input.order_id}
runtime:
  operations:
    shop.cancel: {routing: round_robin}
    shop.on_shipped: {routing: round_robin, delivery: at_least_once}
    depot.ship: {routing: round_robin}
    depot.on_cancelled: {routing: round_robin, delivery: at_least_once}
    billing.refund: {routing: round_robin, delivery: at_least_once}
