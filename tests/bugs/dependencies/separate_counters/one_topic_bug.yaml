# Two services count on their own, and publish to one topic.
# The labels are model-labelled.
# expect view.on_a/ordering: not_proven
topics:
  a: {fields: {event_id: string, id: string, version: sequence, v: string}, identity: event_id}
services:
  first:
    tables:
      rows: {key: id, columns: {version: int}, initial: present}
      inbox: {key: request_id, bookkeeping: true}
    operations:
      amend:
        request: {fields: {request_id: string, id: string, v: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: rows, key: input.id, set: {version: row.version + 1}}
              - {read: rows, key: input.id, as: found}
              - {publish: a, outbox: events, values: {event_id: fresh(), id: input.id, version: found.version, v: input.v}}
  second:
    tables:
      rows: {key: id, columns: {version: int}, initial: present}
      inbox: {key: request_id, bookkeeping: true}
    operations:
      amend:
        request: {fields: {request_id: string, id: string, v: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: rows, key: input.id, set: {version: row.version + 1}}
              - {read: rows, key: input.id, as: found}
              - {publish: a, outbox: events, values: {event_id: fresh(), id: input.id, version: found.version, v: input.v}}
  view:
    tables:
      t: {key: id, columns: {version: int, address: string}, initial: present}
    operations:
      on_a: {subscribe: a, requires: {ordering: {key: id}}, steps: {update: t, key: input.id, where: row.version < input.version, set: {version: input.version, address: input.v}}}
runtime: {operations: {view.on_a: {delivery: at_least_once}}}
