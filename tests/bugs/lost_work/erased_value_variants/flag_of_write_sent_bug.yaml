# The retry publishes `is_new: false`, since its first attempt has inserted the row.
# expect shop.register/recoverability: not_proven
externals:
  crm: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      users: {key: user_id}
    operations:
      register:
        request: {fields: {user_id: string}, identity: user_id}
        steps:
          - {insert: users, key: input.user_id, on_conflict: ignore, as: is_new}
          - {call: crm, key: input.user_id, values: {has_bonus: is_new}}
