# The row of the event is locked before the count.
# expect waitlist.join/race_freedom: proven
services:
  waitlist:
    tables:
      events: {key: [event_id], initial: present}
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
          - {read: events, key: input.event_id, for_update: true, as: event}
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
