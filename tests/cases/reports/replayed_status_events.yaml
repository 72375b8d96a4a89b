# Events are handled in parallel, and again after a restart, so a blob's reference count drifts.
# expect node.apply/idempotency: disproven
topics:
  blob_events:
    fields: {event_index: sequence, blob_id: string, kind: [registered, deleted]}
    identity: event_index
services:
  node:
    tables:
      blobs: {key: blob_id, columns: {reference_count: int}, initial: present}
    operations:
      apply:
        subscribe: blob_events
        steps:
          - transaction:
              - if: input.kind == registered
                then: {update: blobs, key: input.blob_id, set: {reference_count: row.reference_count + 1}}
                else: {update: blobs, key: input.blob_id, set: {reference_count: row.reference_count - 1}}
runtime:
  topics:
    blob_events: {ordering: total}
  operations:
    node.apply: {delivery: at_least_once, pool: tasks, routing: single_member, after_failure: block}
  pools:
    tasks: {concurrency: unbounded, handoff: exclusive}
