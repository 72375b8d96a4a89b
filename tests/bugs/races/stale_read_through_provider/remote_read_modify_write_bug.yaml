# Faulty: A document is fetched from a provider and PUT back with one more entry.
# expect app.append/race_freedom: not_proven
topics:
  append_events:
    fields: {event_id: string, manifest_id: string}
    identity: [event_id]
externals:
  documents: {idempotency: read_only}
  replace: {idempotency: by_key}
services:
  app:
    tables:
      done:
        key: [event_id]
        columns: {body: string}
        initial: absent
        bookkeeping: true
    operations:
      append:
        subscribe: append_events
        steps:
        - {call: documents, key: input.manifest_id, as: d}
        - insert: done
          key: input.event_id
          values: {body: d.body}
          on_conflict: ignore
        - {read: done, key: input.event_id, as: stored}
        - call: replace
          key: input.event_id
          values: {manifest: input.manifest_id, body: stored.body, entry: input.event_id}
runtime:
  operations:
    app.append: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    append_events: {ordering: none}
  externals:
    documents: {late_calls: possible}
    replace: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
