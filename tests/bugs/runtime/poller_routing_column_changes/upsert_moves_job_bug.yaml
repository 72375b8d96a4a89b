# An upsert moves the job to another depot.
# expect shop.work/idempotency: not_proven
services:
  shop:
    tables:
      jobs: {key: job_id, columns: {is_done: bool, depot: string}}
      moves: {key: request_id, bookkeeping: true, initial: absent}
      totals: {key: job_id, columns: {charges: int}, initial: present}
    operations:
      move:
        request: {fields: {request_id: string, job_id: string, depot: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: moves, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: jobs, key: input.job_id, values: {depot: input.depot, is_done: false}, on_conflict: update, set: {depot: input.depot}}}
      work:
        poll: {table: jobs, where: not row.is_done}
        steps:
          - transaction:
              - {update: totals, key: input.job_id, set: {charges: row.charges + 1}}
              - {update: jobs, key: input.job_id, set: {is_done: true}}
runtime:
  operations:
    shop.move: {routing: round_robin}
    shop.work: {pool: workers, routing: {key: depot}}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
