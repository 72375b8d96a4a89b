# Only a sign-up that gets its row is announced.
# expect app.signup/recoverability: proven
topics:
  created: {fields: {user_id: string}, identity: user_id}
services:
  app:
    tables:
      users: {key: email, columns: {user_id: string}, initial: absent}
    operations:
      signup:
        request: {fields: {request_id: string, email: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: users, key: input.email, values: {user_id: input.request_id}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: created, outbox: events, values: {user_id: input.request_id}}}
runtime:
  operations:
    app.signup: {routing: round_robin}
