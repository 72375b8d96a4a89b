# One worker handles the stored events of an order in any order.
# expect app.receive/recoverability: not_proven
topics:
  events: {fields: {event_id: string, order_id: string, kind: [placed, paid]}, identity: event_id}
services:
  app:
    tables:
      jobs: {key: event_id, columns: {order_id: string, kind: [placed, paid], is_done: bool}, initial: absent}
      orders: {key: order_id, columns: {status: [new, paid]}, initial: absent}
    operations:
      receive:
        subscribe: events
        steps: {insert: jobs, key: input.event_id, values: {order_id: input.order_id, kind: input.kind, is_done: false}, on_conflict: ignore}
      work:
        poll: {table: jobs, where: not row.is_done}
        steps:
          transaction:
            - {update: jobs, key: input.event_id, where: not row.is_done, set: {is_done: true}, as: is_mine}
            - {if: not is_mine, then: {return: ok}}
            - if: input.kind == placed
              then: {insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore}
              else: {update: orders, key: input.order_id, set: {status: paid}}
runtime:
  operations:
    app.receive: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    app.work: {routing: round_robin}
