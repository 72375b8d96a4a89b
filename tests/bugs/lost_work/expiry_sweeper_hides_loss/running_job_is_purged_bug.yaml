# A worker claims its job and crashes, and a clean-up poller deletes the claimed job.
# expect shop.work/recoverability: not_proven
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      jobs: {key: order_id, columns: {status: [new, running]}, bookkeeping: true}
    operations:
      work:
        poll: {table: jobs, where: row.status == new}
        steps:
          - {update: jobs, key: input.order_id, set: {status: running}}
          - {call: carrier, key: input.order_id}
          - {delete: jobs, key: input.order_id}
      purge:
        poll: {table: jobs, where: expired()}
        steps: {delete: jobs, key: input.order_id}
