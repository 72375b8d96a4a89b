# The call back into the first service ends there.
# expect accounts.sync/recoverability: proven
# expect gateway.rename/recoverability: proven
services:
  gateway:
    operations:
      rename:
        request: &user {fields: {user_id: string}, identity: user_id}
        steps: {call: accounts.sync, values: &values {user_id: input.user_id}}
  accounts:
    tables:
      users: {key: user_id}
    operations:
      sync: {request: *user, steps: {call: crm.sync, values: *values}}
      store: {request: *user, steps: {insert: users, key: input.user_id, on_conflict: ignore}}
  crm:
    operations:
      sync: {request: *user, steps: {call: accounts.store, values: *values}}
