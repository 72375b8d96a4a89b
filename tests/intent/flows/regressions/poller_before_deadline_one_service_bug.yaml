# A poller with `not expired()` does work that breaks a requirement.
# expect orders.charge/idempotency: not_proven
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: step}
services:
  orders:
    tables:
      jobs: {key: order_id, columns: {status: [pending, done]}, initial: absent}
    operations:
      place:
        subscribe: orders
        steps:
          - {insert: jobs, key: input.order_id, values: {status: pending}, on_conflict: ignore}
      charge:
        poll: {table: jobs, where: row.status == pending and not expired()}
        steps:
          - {call: psp, key: fresh()}
          - {update: jobs, key: input.order_id, where: row.status == pending, set: {status: done}}
runtime:
  operations:
    orders.place: {delivery: at_least_once}
