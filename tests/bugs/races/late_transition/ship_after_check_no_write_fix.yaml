# Correct counterpart of: The status is checked and the carrier is called, and a cancellation refunds in between.
# expect app.ship/race_freedom: proven
topics:
  ship_events:
    fields: {order_id: string}
    identity: [order_id]
  picked_up_events:
    fields: {order_id: string}
    identity: [order_id]
externals:
  carrier: {idempotency: by_key}
  refunds: {idempotency: by_key}
services:
  app:
    tables:
      orders:
        key: [order_id]
        columns:
          status: [paid, shipped, cancelled]
        initial: {status: paid}
    operations:
      ship:
        subscribe: ship_events
        steps:
        - update: orders
          key: input.order_id
          where: row.status == paid
          set: {status: shipped}
        - {read: orders, key: input.order_id, as: o}
        - if: o.status != cancelled
          then:
          - {call: carrier, key: input.order_id}
      picked_up:
        subscribe: picked_up_events
        steps:
        - update: orders
          key: input.order_id
          where: row.status == paid
          set: {status: shipped}
      cancel:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - update: orders
          key: input.order_id
          where: row.status != shipped
          set: {status: cancelled}
          as: won
        - if: won
          then:
          - {call: refunds, key: input.order_id}
runtime:
  operations:
    app.ship: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.picked_up: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.cancel: {routing: round_robin, delivery: at_least_once}
  topics:
    ship_events: {ordering: none}
    picked_up_events: {ordering: none}
  externals:
    carrier: {late_calls: possible}
    refunds: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
