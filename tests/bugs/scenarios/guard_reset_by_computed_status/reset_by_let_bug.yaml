# The peer chooses the next status by `let`.
# expect b.charge/idempotency: not_proven
topics:
  t1: &o {fields: {event_id: string, order_id: string}, identity: event_id}
  t2: *o
services:
  b:
    tables:
      inbox: {key: event_id, bookkeeping: true, initial: absent}
      orders: {key: order_id, columns: {status: [new, paid, cancelled], total: int}, initial: present}
    operations:
      charge:
        subscribe: t1
        steps: {update: orders, key: input.order_id, where: row.status == new, set: {status: paid, total: row.total + 1}}
      advance:
        subscribe: t2
        steps:
          transaction:
            - {insert: inbox, key: input.event_id}
            - {read: orders, key: input.order_id, for_update: true, as: o}
            - {if: o.status == paid, then: {let: {next: cancelled}}, else: {let: {next: new}}}
            - {update: orders, key: input.order_id, set: {status: next}}
runtime:
  operations:
    b.charge: {delivery: at_least_once}
