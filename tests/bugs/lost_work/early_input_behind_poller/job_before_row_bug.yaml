# The worker ends the job of a payment whose order has no row yet.
# expect app.receive/recoverability: not_proven
topics:
  payments: {fields: {order_id: string}, identity: order_id}
  placed: {fields: {order_id: string}, identity: order_id}
services:
  app:
    tables:
      jobs: {key: order_id, columns: {is_done: bool}, initial: absent}
      orders: {key: order_id, columns: {status: [new, paid]}, initial: absent}
    operations:
      place:
        subscribe: placed
        steps: {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}
      receive:
        subscribe: payments
        steps: {insert: jobs, key: input.order_id, values: {is_done: false}, on_conflict: ignore}
      work:
        poll: {table: jobs, where: not row.is_done}
        steps:
          transaction:
            - {update: jobs, key: input.order_id, where: not row.is_done, set: {is_done: true}, as: is_mine}
            - {if: is_mine, then: {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}}
runtime:
  operations:
    app.place: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    app.receive: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    app.work: {routing: round_robin}
