# The refund reads a stale status from a replica and is acknowledged.
# expect app.refund/recoverability: not_proven
topics:
  paid:
    fields: {order_id: string}
    identity: [order_id]
  returned:
    fields: {order_id: string}
    identity: [order_id]
externals:
  refunds_api: {idempotency: by_key}
services:
  app:
    tables:
      orders:
        key: order_id
        columns:
          status: [new, paid]
        initial: {status: new}
    operations:
      pay:
        subscribe: paid
        steps:
        - update: orders
          key: input.order_id
          where: row.status == new
          set: {status: paid}
      refund:
        subscribe: returned
        steps:
        - {read: orders, key: input.order_id, as: order, lagging: true}
        - if: order.status == paid
          then:
          - {call: refunds_api, key: input.order_id}
runtime:
  operations:
    app.pay: {delivery: at_least_once, routing: round_robin}
    app.refund: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
