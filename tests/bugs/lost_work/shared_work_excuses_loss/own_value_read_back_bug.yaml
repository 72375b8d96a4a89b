# A job skips its charge if another job overwrites the row before the read.
# expect app.run/recoverability: not_proven
topics:
  jobs: {fields: {job_id: string, order_id: string}, identity: job_id}
externals:
  psp: {idempotency: by_key}
services:
  app:
    tables:
      orders: {key: order_id, columns: {last_job: string}, initial: present}
    operations:
      run:
        subscribe: jobs
        steps:
          - {update: orders, key: input.order_id, set: {last_job: input.job_id}}
          - {read: orders, key: input.order_id, as: order}
          - {if: order.last_job == input.job_id, then: {call: psp, key: input.job_id}}
runtime:
  operations:
    app.run: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
