# The design is correct: either branch stores the name, and the read only chooses the cheaper statement.
# expect users.save/race_freedom: not_disproven
# expect users.save/recoverability: not_disproven
services:
  users:
    tables:
      users: {key: user_id, columns: {name: string}}
    operations:
      save:
        request: {fields: {request_id: string, user_id: string, name: string}, identity: request_id}
        steps:
          - {read: users, key: input.user_id, as: user}
          - if: exists(user)
            then: {update: users, key: input.user_id, set: {name: input.name}}
            else: {insert: users, key: input.user_id, values: {name: input.name}, on_conflict: update}
        requires: {idempotency: false}
runtime: {operations: {users.save: {routing: round_robin}}}
