# A heartbeat keeps the newest time, and raises the row's own version.
# expect app.h/recoverability: proven
topics:
  t:
    fields: {event_id: string, seen_at: sequence, device_id: string}
    identity: [event_id]
services:
  app:
    tables:
      devices:
        key: [device_id]
        columns: {seen_at: int, lock_version: int}
        initial: present
    operations:
      h:
        subscribe: t
        steps:
        - transaction:
          - {update: devices, key: input.device_id, where: row.seen_at < input.seen_at, set: {seen_at: input.seen_at}, as: is_newer}
          - if: is_newer
            then: {update: devices, key: input.device_id, set: {lock_version: row.lock_version + 1}, bookkeeping: true}
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
