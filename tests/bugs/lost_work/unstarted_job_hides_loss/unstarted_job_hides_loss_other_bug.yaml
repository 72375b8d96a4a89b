# The same loss without `retention`, beside a second poller that sets old jobs aside.
# expect shop.place/recoverability: not_proven
# expected failure: A `retention` on a job table, or a poller that cleans it up, hides every job that its worker loses
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      jobs: {key: order_id, columns: {status: [pending, done, stale]}, initial: absent, bookkeeping: true}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {insert: jobs, key: input.order_id, values: {status: pending}, on_conflict: ignore}
      ship:
        poll: {table: jobs, where: row.status == pending}
        steps:
          - {update: jobs, key: input.order_id, where: row.status == pending, set: {status: done}, as: won}
          - {if: won, then: {call: carrier, key: input.order_id}}
      set_aside:
        poll: {table: jobs, where: row.status == pending and expired()}
        steps: {update: jobs, key: input.order_id, where: row.status == pending, set: {status: stale}}
