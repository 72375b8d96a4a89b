# One row decides.
# expect shop.cancel/race_freedom: proven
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
  billing:
    operations:
      refund:
        subscribe: cancelled
        steps:
        - {call: refunds, key: input.order_id}
runtime:
  operations:
    shop.cancel: {routing: round_robin}
    shop.ship: {routing: round_robin}
    billing.refund: {routing: round_robin, delivery: at_least_once}
