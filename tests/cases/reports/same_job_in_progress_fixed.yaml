# The pool of workers attaches a submission to the job with the same hash.
# expect server.submit/idempotency: proven
# expect server.submit/race_freedom: proven
# expect server.submit/recoverability: proven
externals:
  workers: {idempotency: by_key}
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
          - {call: workers, key: input.job_hash}
          - {insert: results, key: input.job_hash, on_conflict: ignore}
runtime:
  operations:
    server.submit: {routing: round_robin}
