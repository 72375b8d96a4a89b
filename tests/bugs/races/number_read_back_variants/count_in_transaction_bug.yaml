# At read committed, neither transaction counts the row of the other, so both get position 1.
# expect waitlist.join/race_freedom: not_proven
services:
  waitlist:
    tables:
      entries:
        key: [event_id, user_id]
        initial: absent
      tickets:
        key: [event_id, user_id]
        columns: {position: int}
        initial: absent
    operations:
      join:
        request:
          fields: {event_id: string, user_id: string}
          identity: [event_id, user_id]
        steps:
        - transaction:
          - insert: entries
            key: [input.event_id, input.user_id]
            on_conflict: ignore
          - {read: entries, prefix: input.event_id, as: all}
          - insert: tickets
            key: [input.event_id, input.user_id]
            values: {position: all.count}
            on_conflict: ignore
runtime:
  operations:
    waitlist.join: {routing: round_robin}
