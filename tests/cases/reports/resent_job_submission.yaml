# The client resends a call that starts an execution. The flow run itself is submitted once.
# expect worker.submit/idempotency: disproven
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
          - {call: job_runner, key: input.run_id, retry: true}
        requires: {recoverability: false}
runtime:
  operations:
    worker.submit: {delivery: at_most_once}
