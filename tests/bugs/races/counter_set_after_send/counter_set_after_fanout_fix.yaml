# The correct twin of counter_set_after_fanout_bug.yaml.
# expect batch.start/race_freedom: proven
topics:
  tasks: {fields: {batch_id: string}, identity: [batch_id]}
  done: {fields: {batch_id: string}, identity: [batch_id]}
services:
  batch:
    tables:
      batches: {key: [batch_id], columns: {remaining: int, is_started: bool}, initial: present}
      inbox: {key: [batch_id], bookkeeping: true, initial: absent}
    operations:
      start:
        request: {fields: {batch_id: string}, identity: [batch_id]}
        steps:
        - {update: batches, key: input.batch_id, where: not row.is_started, set: {remaining: 1, is_started: true}}
        - {call: worker.enqueue, values: {batch_id: input.batch_id}}
      on_done:
        subscribe: done
        steps:
        - transaction:
          - {insert: inbox, key: input.batch_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: batches, key: input.batch_id, set: {remaining: row.remaining - 1}}
  worker:
    operations:
      enqueue:
        request: {fields: {batch_id: string}, identity: [batch_id]}
        steps:
        - {publish: done, values: {batch_id: input.batch_id}}
runtime:
  operations:
    batch.start: {routing: round_robin}
    batch.on_done: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    worker.enqueue: {routing: round_robin}
