# Two joins pass the upsert's limit test, and both take the last seat.
# expect chat.join/race_freedom: not_proven
topics:
  joins:
    fields: {join_id: string, room_id: string}
    identity: [join_id]
services:
  chat:
    tables:
      rooms:
        key: [room_id]
        columns: {member_count: int, seen_at: string}
        initial: any
      members:
        key: [join_id]
        initial: absent
    operations:
      join:
        subscribe: joins
        steps:
        - insert: rooms
          key: input.room_id
          values: {member_count: 0, seen_at: fresh()}
          on_conflict: update
          where: row.member_count < 10
          set: {seen_at: fresh()}
          as: has_seat
          bookkeeping: true
        - if: not has_seat
          then: {return: full}
        - transaction:
          - {insert: members, key: input.join_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
              update: rooms
              key: input.room_id
              set: {member_count: row.member_count + 1}
runtime:
  operations:
    chat.join: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
