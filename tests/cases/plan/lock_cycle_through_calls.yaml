# Each sender holds the lock that the other's callee needs.
# expect east.send/recoverability: unknown
# expect west.send/recoverability: unknown
services:
  east:
    tables:
      marks: {key: user_id}
    operations:
      send:
        request: &user {fields: {user_id: string}, identity: user_id}
        steps:
          lock: user
          key: input.user_id
          lifetime: session
          steps: {call: west.receive, values: {user_id: input.user_id}}
      receive:
        request: *user
        steps:
          lock: user
          key: input.user_id
          lifetime: session
          steps: {insert: marks, key: input.user_id, on_conflict: ignore}
  west:
    tables:
      marks: {key: user_id}
    operations:
      send:
        request: *user
        steps:
          lock: user
          key: input.user_id
          lifetime: session
          steps: {call: east.receive, values: {user_id: input.user_id}}
      receive:
        request: *user
        steps:
          lock: user
          key: input.user_id
          lifetime: session
          steps: {insert: marks, key: input.user_id, on_conflict: ignore}
runtime:
  services:
    east: {lock_wait: unbounded}
    west: {lock_wait: unbounded}
