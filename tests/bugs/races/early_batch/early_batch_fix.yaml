# The parent marks the batch when it has enqueued every child, and a child completes the batch only after that. The parent looks
# once more itself, in case all children finished earlier.
# source: https://github.com/keypup-io/cloudtasker/pull/175
# expect batches.run_child/race_freedom: proven
topics:
  child_jobs: {fields: {batch_id: string, child: [first, second]}, identity: [batch_id, child]}
externals:
  summary: {idempotency: by_key}
services:
  batches:
    tables:
      children: {key: [batch_id, child], columns: {status: [open, done]}, initial: absent}
      enqueued: {key: batch_id, initial: absent, bookkeeping: true}
    operations:
      fan_out:
        request: {fields: {batch_id: string}, identity: batch_id}
        requires: {idempotency: false, recoverability: false}
        steps:
          - {insert: children, key: [input.batch_id, first], values: {status: open}, on_conflict: ignore}
          - {publish: child_jobs, values: {batch_id: input.batch_id, child: first}}
          - {insert: children, key: [input.batch_id, second], values: {status: open}, on_conflict: ignore}
          - {publish: child_jobs, values: {batch_id: input.batch_id, child: second}}
          - {insert: enqueued, key: input.batch_id, on_conflict: ignore}
          - {read: children, prefix: input.batch_id, where: row.status == open, as: waiting}
          - {if: waiting.count == 0, then: {call: summary, key: input.batch_id}}
      run_child:
        subscribe: child_jobs
        steps:
          - {update: children, key: [input.batch_id, input.child], set: {status: done}}
          - {read: enqueued, key: input.batch_id, as: mark}
          - {if: not exists(mark), then: {return: ok}}
          - {read: children, prefix: input.batch_id, where: row.status == open, as: waiting}
          - {if: waiting.count == 0, then: {call: summary, key: input.batch_id}}
runtime:
  operations:
    batches.fan_out: {routing: round_robin}
    batches.run_child: {delivery: at_least_once, routing: round_robin}
