# A parent job registers and enqueues its children one at a time. A child marks itself as done, and completes the batch if no
# registered child is open. The first child can do that before the second is registered.
# source: https://github.com/keypup-io/cloudtasker/pull/175
# expect batches.run_child/race_freedom: not_proven
topics:
  child_jobs: {fields: {batch_id: string, child: [first, second]}, identity: [batch_id, child]}
externals:
  summary: {idempotency: by_key}
services:
  batches:
    tables:
      children: {key: [batch_id, child], columns: {status: [open, done]}, initial: absent}
    operations:
      fan_out:
        request: {fields: {batch_id: string}, identity: batch_id}
        requires: {idempotency: false, recoverability: false}
        steps:
          - {insert: children, key: [input.batch_id, first], values: {status: open}, on_conflict: ignore}
          - {publish: child_jobs, values: {batch_id: input.batch_id, child: first}}
          - {insert: children, key: [input.batch_id, second], values: {status: open}, on_conflict: ignore}
          - {publish: child_jobs, values: {batch_id: input.batch_id, child: second}}
      run_child:
        subscribe: child_jobs
        steps:
          - {update: children, key: [input.batch_id, input.child], set: {status: done}}
          - {read: children, prefix: input.batch_id, where: row.status == open, as: waiting}
          - {if: waiting.count == 0, then: {call: summary, key: input.batch_id}}
runtime:
  operations:
    batches.fan_out: {routing: round_robin}
    batches.run_child: {delivery: at_least_once, routing: round_robin}
