# Each service tests its copy of the other's state, so an order is both refunded and shipped.
# expect orders.cancel/race_freedom: not_proven
# expect shipping.ship/race_freedom: not_proven
topics:
  cancelled:
    fields: {order_id: string}
    identity: [order_id]
  shipped:
    fields: {order_id: string}
    identity: [order_id]
externals:
  refunds: {idempotency: by_key}
  carrier: {idempotency: by_key}
services:
  orders:
    tables:
      orders:
        key: [order_id]
        columns:
          status: [paid, shipped, cancelled]
        initial: {status: paid}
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
            then:
              publish: cancelled
              outbox: events
              values: {order_id: input.order_id}
      on_shipped:
        subscribe: shipped
        steps:
        - update: orders
          key: input.order_id
          where: row.status == paid
          set: {status: shipped}
      refund:
        subscribe: cancelled
        steps:
        - {call: refunds, key: input.order_id}
  shipping:
    tables:
      parcels:
        key: [order_id]
        columns:
          status: [ready, shipped, cancelled]
        initial: {status: ready}
    operations:
      ship:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - update: parcels
            key: input.order_id
            where: row.status == ready
            set: {status: shipped}
            as: is_first
          - if: is_first
            then:
              publish: shipped
              outbox: events
              values: {order_id: input.order_id}
      on_cancelled:
        subscribe: cancelled
        steps:
        - update: parcels
          key: input.order_id
          where: row.status == ready
          set: {status: cancelled}
      book:
        subscribe: shipped
        steps:
        - {call: carrier, key: input.order_id}
runtime:
  operations:
    orders.cancel: {routing: round_robin}
    orders.on_shipped: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    orders.refund: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shipping.ship: {routing: round_robin}
    shipping.on_cancelled: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    shipping.book: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
