# A job that is submitted while a worker runs it starts a second worker.
# expect server.submit/idempotency: disproven
externals:
  workers: {idempotency: none}
services:
  server:
    tables:
      results: {key: job_hash, initial: absent}
    operations:
      submit:
        request: {fields: {job_hash: string}, identity: job_hash}
        steps:
          - {read: results, key: input.job_hash, as: result}
          - {if: exists(result), then: {return: ok}}
          - {call: workers, values: {job_hash: input.job_hash}}
          - {insert: results, key: input.job_hash, on_conflict: ignore}
runtime:
  operations:
    server.submit: {routing: round_robin}
