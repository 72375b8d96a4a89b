# The worker passes an early payment to a callee that has no row for it.
# expect app.work/recoverability: not_proven
topics:
  payments: {fields: {order_id: string}, identity: order_id}
  placed: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [new, paid]}, initial: absent}
    operations:
      place:
        subscribe: placed
        steps: {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {update: orders, key: input.order_id, where: row.status == new, set: {status: paid}}
  app:
    tables:
      jobs: {key: order_id, columns: {is_done: bool}, initial: absent}
    operations:
      receive:
        subscribe: payments
        steps: {insert: jobs, key: input.order_id, values: {is_done: false}, on_conflict: ignore}
      work:
        poll: {table: jobs, where: not row.is_done}
        steps:
          - {call: shop.pay, values: {order_id: input.order_id}}
          - {update: jobs, key: input.order_id, set: {is_done: true}}
runtime:
  operations:
    shop.place: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    shop.pay: {routing: round_robin}
    app.receive: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    app.work: {routing: round_robin}
