# The worker marks its job done before it calls the carrier, so a crash loses the shipment.
# expect shop.place/recoverability: not_proven
# expected failure: A `retention` on a job table, or a poller that cleans it up, hides every job that its worker loses
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      jobs: {key: order_id, columns: {status: [pending, done]}, initial: absent, bookkeeping: true, retention: 30d}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: jobs, key: input.order_id, values: {status: pending}, on_conflict: ignore}
      ship:
        poll: {table: jobs, where: row.status == pending}
        steps:
          - {update: jobs, key: input.order_id, set: {status: done}}
          - {call: carrier, key: input.order_id}
runtime:
  operations:
    shop.place: {retry_window: 1h}
    shop.ship: {retry_window: 1h}
