# The sign-up is announced before its insert finds the address taken.
# expect app.signup/recoverability: not_proven
topics:
  created: {fields: {user_id: string}, identity: user_id}
services:
  app:
    tables:
      users: {key: email, columns: {user_id: string}, initial: absent}
    operations:
      signup:
        request: {fields: {user_id: string, email: string}, identity: user_id}
        steps:
          - {publish: created, values: {user_id: input.user_id}}
          - {insert: users, key: input.email, values: {user_id: input.user_id}, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: {return: taken}}
runtime:
  operations:
    app.signup: {routing: round_robin}
