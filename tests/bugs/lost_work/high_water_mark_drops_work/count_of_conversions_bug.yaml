# A late event is missing from a count whose name contains `version`.
# expect app.h/recoverability: not_proven
topics:
  t:
    fields: {event_id: string, seen_at: sequence, device_id: string}
    identity: [event_id]
services:
  app:
    tables:
      devices:
        key: [device_id]
        columns: {seen_at: int, conversions: int}
        initial: present
    operations:
      h:
        subscribe: t
        steps:
        - update: devices
          where: row.seen_at < input.seen_at
          set: {seen_at: input.seen_at, conversions: row.conversions + 1}
          key: [input.device_id]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
