# Updates are sequential, and one row holds the index of the last event that was applied.
# expect node.apply/idempotency: proven
# expect node.apply/race_freedom: proven
# expect node.apply/recoverability: proven
topics:
  blob_events:
    fields: {event_index: sequence, blob_id: string, kind: [registered, deleted]}
    identity: event_index
services:
  node:
    tables:
      cursors: {key: name, columns: {event_index: int}, initial: present, bookkeeping: true}
      blobs: {key: blob_id, columns: {reference_count: int}, initial: present}
    operations:
      apply:
        subscribe: blob_events
        steps:
          - transaction:
              - {read: cursors, key: blob_status, as: cursor}
              - {if: input.event_index <= cursor.event_index, then: {return: ok}}
              - {update: cursors, key: blob_status, set: {event_index: input.event_index}}
              - if: input.kind == registered
                then: {update: blobs, key: input.blob_id, set: {reference_count: row.reference_count + 1}}
                else: {update: blobs, key: input.blob_id, set: {reference_count: row.reference_count - 1}}
runtime:
  topics:
    blob_events: {ordering: total, publish_order: preserved}
  operations:
    node.apply: {delivery: at_least_once, pool: tasks, routing: single_member, after_failure: block}
  pools:
    tasks: {concurrency: 1, handoff: exclusive}
