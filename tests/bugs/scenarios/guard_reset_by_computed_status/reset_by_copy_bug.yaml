# The guard is restored from another column.
# expect b.charge/idempotency: not_proven
topics:
  t1: &o {fields: {event_id: string, order_id: string}, identity: event_id}
  t2: *o
  t3: *o
services:
  b:
    tables:
      orders: {key: order_id, columns: {status: [new, paid], target: [new, paid], total: int}, initial: {status: [new], target: [paid]}}
    operations:
      charge:
        subscribe: t1
        steps: {update: orders, key: input.order_id, where: row.status == new, set: {status: paid, target: paid, total: row.total + 1}}
      plan:
        subscribe: t2
        steps: {update: orders, key: input.order_id, set: {target: new}}
      apply:
        subscribe: t3
        steps: {update: orders, key: input.order_id, set: {status: row.target}}
runtime:
  operations:
    b.charge: {delivery: at_least_once}
