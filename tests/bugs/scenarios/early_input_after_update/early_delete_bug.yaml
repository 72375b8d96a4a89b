# `rejoin` overtakes `leave`: its insert is ignored, and the row is then deleted.
# expect c.join/recoverability: not_proven
topics:
  t1: &o {fields: {event_id: string, user_id: string}, identity: event_id}
  t2: *o
services:
  c:
    tables:
      holds: {key: user_id}
      shipments: {key: event_id, initial: absent}
    operations:
      release:
        subscribe: t1
        steps: {delete: holds, key: input.user_id}
      join:
        subscribe: t2
        steps:
          - {read: holds, key: input.user_id, as: hold}
          - {if: not exists(hold), then: {insert: shipments, key: input.event_id, on_conflict: ignore}}
runtime:
  operations:
    c.join: {delivery: at_least_once, early_inputs: possible}
