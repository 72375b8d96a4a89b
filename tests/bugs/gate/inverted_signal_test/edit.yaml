# The workflow ships exactly if the approval did not come.
# The label is model-labelled.
# expect exit: 3
topics:
  t: {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: by_key, once_per: step, outcomes: [ok, declined], failed_outcomes: declined}
  carrier: {idempotency: by_key, once_per: step}
services:
  s:
    operations:
      fulfill:
        subscribe: t
        durable: true
        steps:
          - {wait: approve, timeout: 30s, as: approved}
          - {if: approved, then: {return: ok}}
          - {call: carrier, key: input.id}
      approve:
        request: {fields: {id: string}, identity: id}
        steps:
          - {signal: fulfill, name: approve, key: input.id}
          - {call: psp, key: input.id}
runtime:
  operations:
    s.fulfill: {delivery: at_least_once, routing: round_robin, early_inputs: excluded, restarts: excluded}
