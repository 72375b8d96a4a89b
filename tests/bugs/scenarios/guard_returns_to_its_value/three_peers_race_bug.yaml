# The status returns to what was read, and the total is overwritten.
# expect b.edit/race_freedom: not_proven
topics:
  t1: &o {fields: {event_id: string, order_id: string}, identity: event_id}
  t2: *o
  t3: *o
services:
  b:
    tables:
      orders: {key: order_id, columns: {status: [open, held], total: int}, initial: present}
    operations:
      edit:
        subscribe: t1
        steps:
          - {read: orders, key: input.order_id, as: o}
          - {if: o.status == open, then: {update: orders, key: input.order_id, where: row.status == open, set: {total: o.total + 1, status: held}}}
      hold:
        subscribe: t2
        steps: {update: orders, key: input.order_id, where: row.status == open, set: {status: held, total: row.total + 5}}
      release:
        subscribe: t3
        steps: {update: orders, key: input.order_id, where: row.status == held, set: {status: open}}
runtime:
  operations:
    b.edit: {delivery: at_least_once, routing: round_robin}
