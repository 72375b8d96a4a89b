# expect lab.receive/recoverability: not_proven
# The workflow resumes before the insert, finds no result, and ends.
topics:
  lab_results: {fields: {sample_id: string, value: int}, identity: sample_id}
externals:
  portal: {idempotency: by_key, once_per: sample_id}
services:
  lab:
    tables:
      results: {key: sample_id, columns: {value: int}, initial: absent}
    operations:
      receive:
        subscribe: lab_results
        steps:
          - {signal: report, name: result_stored, key: input.sample_id}
          - {insert: results, key: input.sample_id, values: {value: input.value}, on_conflict: ignore}
      report:
        request: {fields: {sample_id: string}, identity: sample_id}
        durable: true
        steps:
          - {wait: result_stored}
          - {read: results, key: input.sample_id, as: result}
          - {if: exists(result), then: {call: portal, key: input.sample_id}}
runtime:
  operations:
    lab.receive: {delivery: at_least_once, routing: round_robin}
    lab.report: {routing: round_robin, restarts: excluded}
