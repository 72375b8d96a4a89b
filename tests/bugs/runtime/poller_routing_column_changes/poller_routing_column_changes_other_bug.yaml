# The worker gives the job a new shard for its next try, and the worker of that shard starts beside it.
# expect shop.work/idempotency: not_proven
# expected failure: A poller that is routed by a column keeps its first member when the column changes, so a double charge is proven idempotent
services:
  shop:
    tables:
      jobs: {key: job_id, columns: {is_done: bool, shard: string}}
      totals: {key: job_id, columns: {charges: int}, initial: present}
    operations:
      work:
        poll: {table: jobs, where: not row.is_done}
        steps:
          - {update: jobs, key: input.job_id, set: {shard: fresh()}, bookkeeping: true}
          - transaction:
              - {update: totals, key: input.job_id, set: {charges: row.charges + 1}}
              - {update: jobs, key: input.job_id, set: {is_done: true}}
runtime:
  operations:
    shop.work: {pool: workers, routing: {key: shard}}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
