# The answer of a callee is stored, read back, and written to that callee with one more entry.
# expect app.append/race_freedom: not_proven
topics:
  append_events:
    fields: {event_id: string, manifest_id: string}
    identity: [event_id]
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
        - call: store.get
          values: {manifest_id: input.manifest_id}
          as: d
          bookkeeping: true
        - insert: done
          key: input.event_id
          values: {body: d.body}
          on_conflict: ignore
        - {read: done, key: input.event_id, as: stored}
        - call: store.put
          values: {event_id: input.event_id, manifest_id: input.manifest_id, body: stored.body}
  store:
    tables:
      manifests:
        key: manifest_id
        columns: {body: string, entry: string}
        initial: present
    operations:
      get:
        request:
          fields: {manifest_id: string}
          identity: manifest_id
        steps:
        - {read: manifests, key: input.manifest_id, as: found}
        - return: ok
          values: {body: found.entry}
      put:
        request:
          fields:
            event_id: string
            manifest_id: string
            body: {optional: string}
          identity: event_id
        steps:
        - update: manifests
          key: input.manifest_id
          set: {body: input.body, entry: input.event_id}
runtime:
  operations:
    app.append: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    append_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
