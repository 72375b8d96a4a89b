# The worker ends the job of a delivery whose order is not shipped yet.
# expect app.receive/recoverability: not_proven
topics:
  deliveries: {fields: {order_id: string}, identity: order_id}
  shipments: {fields: {order_id: string}, identity: order_id}
services:
  app:
    tables:
      jobs: {key: order_id, columns: {is_done: bool}, initial: absent}
      orders: {key: order_id, columns: {status: [new, shipped, delivered]}, initial: {status: new}}
    operations:
      ship:
        subscribe: shipments
        steps: {update: orders, key: input.order_id, where: row.status == new, set: {status: shipped}}
      receive:
        subscribe: deliveries
        steps: {insert: jobs, key: input.order_id, values: {is_done: false}, on_conflict: ignore}
      work:
        poll: {table: jobs, where: not row.is_done}
        steps:
          transaction:
            - {update: jobs, key: input.order_id, where: not row.is_done, set: {is_done: true}, as: is_mine}
            - {if: is_mine, then: {update: orders, key: input.order_id, where: row.status == shipped, set: {status: delivered}}}
runtime:
  operations:
    app.ship: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    app.receive: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    app.work: {routing: round_robin}
