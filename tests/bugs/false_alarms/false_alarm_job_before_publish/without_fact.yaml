# Deleting `early_inputs: excluded` from job_before_its_publish.yaml must not disprove it.
# expect batches.run/idempotency: not_disproven
# expect batches.run/recoverability: not_disproven
topics:
  jobs: {fields: {job_id: string}, identity: job_id}
externals:
  summary: {idempotency: by_key}
services:
  batches:
    tables:
      jobs: {key: job_id, columns: {status: [open, done]}, initial: absent}
    operations:
      create:
        request: {fields: {job_id: string}, identity: job_id}
        steps:
          - transaction:
              - {insert: jobs, key: input.job_id, values: {status: open}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: jobs, outbox: events, values: {job_id: input.job_id}}}
      run:
        subscribe: jobs
        steps:
          - {update: jobs, key: input.job_id, set: {status: done}}
          - {read: jobs, key: input.job_id, as: job}
          - {if: job.status != open, then: {call: summary, key: input.job_id}}
runtime:
  operations:
    batches.create: {routing: round_robin}
    batches.run: {delivery: at_least_once, routing: round_robin}
