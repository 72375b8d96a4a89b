# One handler moves the status to the value of its message.
# expect b.move/idempotency: not_proven
topics:
  t1: {fields: {event_id: string, order_id: string, status: [new, paid, cancelled]}, identity: event_id}
services:
  b:
    tables:
      orders: {key: order_id, columns: {status: [new, paid, cancelled], total: int}, initial: present}
    operations:
      move:
        subscribe: t1
        steps:
          update: orders
          key: input.order_id
          where: (row.status == new and input.status == paid) or (row.status == paid and input.status == cancelled) or (row.status == cancelled and input.status == new)
          set: {status: input.status, total: row.total + 1}
runtime:
  operations:
    b.move: {delivery: at_least_once}
