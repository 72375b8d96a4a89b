# A payment finds no order, since the worker has not inserted it yet.
# expect app.pay/recoverability: not_proven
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
        steps: {insert: jobs, key: input.order_id, values: {is_done: false}, on_conflict: ignore}
      pay:
        subscribe: payments
        steps: {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
      work:
        poll: {table: jobs, where: not row.is_done}
        steps:
          transaction:
            - {update: jobs, key: input.order_id, where: not row.is_done, set: {is_done: true}, as: is_mine}
            - {if: is_mine, then: {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}}
runtime:
  operations:
    app.place: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    app.pay: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    app.work: {routing: round_robin}
