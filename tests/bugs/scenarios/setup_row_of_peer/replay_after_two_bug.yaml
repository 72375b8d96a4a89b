# The reply reports a column that changes only after two other inputs.
# expect b.open/result_replay: not_proven
topics:
  t2: &o {fields: {event_id: string, order_id: string}, identity: event_id}
  t3: *o
services:
  b:
    tables:
      orders: {key: order_id, columns: {status: [open, held, disputed], carrier: string}, initial: absent}
    operations:
      open:
        request: {fields: {order_id: string}, identity: order_id}
        requires: {result_replay: true}
        steps:
          - {insert: orders, key: input.order_id, values: {status: open, carrier: post}, on_conflict: ignore}
          - {read: orders, key: input.order_id, as: order}
          - {return: ok, values: {carrier: order.carrier}}
      hold:
        subscribe: t2
        steps: {update: orders, key: input.order_id, where: row.status == open, set: {status: held}}
      reroute:
        subscribe: t3
        steps: {update: orders, key: input.order_id, where: row.status == held, set: {status: disputed, carrier: express}}
