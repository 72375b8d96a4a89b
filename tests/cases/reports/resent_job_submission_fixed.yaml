# After a timeout, the worker adopts an execution that has appeared, and only otherwise submits
# again.
# expect worker.submit/idempotency: proven
# expect worker.submit/race_freedom: proven
topics:
  flow_runs: {fields: {run_id: string}, identity: run_id}
externals:
  job_runner: {idempotency: none}
services:
  worker:
    operations:
      submit:
        subscribe: flow_runs
        steps:
          - call: job_runner
            key: input.run_id
            on_timeout:
              - {lookup: job_runner, key: input.run_id, as: execution}
              - {if: not exists(execution), then: {call: job_runner, key: input.run_id}}
        requires: {recoverability: false}
runtime:
  externals:
    job_runner: {late_calls: excluded}
  operations:
    worker.submit: {delivery: at_most_once}
