# The corrected twin of session_user_bug.yaml.
# expect seats.assign/race_freedom: proven
services:
  auth:
    tables:
      sessions:
        key: [token]
        columns: {user_id: string}
        initial: present
    operations:
      whoami:
        request:
          fields: {token: string}
          identity: [token]
        steps:
        - {read: sessions, key: input.token, as: session}
        - return: ok
          values: {user_id: session.user_id}
  gateway:
    operations:
      whoami:
        request:
          fields: {token: string}
          identity: [token]
        steps:
        - call: auth.whoami
          values: {token: input.token}
          as: reply
        - return: ok
          values: {user_id: reply.user_id}
  seats:
    tables:
      seats:
        key: [user_id]
        columns: {seat: string}
        initial: absent
    operations:
      assign:
        request:
          fields: {token: string, seat: string}
          identity: [token]
        steps:
        - call: gateway.whoami
          values: {token: input.token}
          as: caller
        - insert: seats
          key: caller.user_id
          values: {seat: input.seat}
          on_conflict: ignore
runtime:
  operations:
    auth.whoami: {routing: round_robin}
    gateway.whoami: {routing: round_robin}
    seats.assign: {routing: round_robin}
