# A worker sends the token of its lease, which each attempt renews.
# expect shop.work/recoverability: proven
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      jobs: {key: order_id, columns: {status: [new, running, done], try_count: int}, bookkeeping: true}
    operations:
      work:
        poll: {table: jobs, where: row.status == new or (row.status == running and expired())}
        steps:
          - {update: jobs, key: input.order_id, where: row.status != done, set: {status: running, try_count: input.try_count + 1}}
          - {call: carrier, key: input.order_id, values: {attempt: input.try_count}}
          - {update: jobs, key: input.order_id, set: {status: done}}
