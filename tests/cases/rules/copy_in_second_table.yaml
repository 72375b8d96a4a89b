# The cache is a table, and is filled after the commit.
# expect shop.rename/race_freedom: unknown
services:
  shop:
    tables:
      users: {key: user_id, columns: {name: string}, initial: present}
      cache: {key: user_id, columns: {name: string}}
    operations:
      rename:
        request: {fields: {request_id: string, user_id: string, name: string}, identity: request_id}
        steps:
          - {update: users, key: input.user_id, set: {name: input.name}}
          - {insert: cache, key: input.user_id, values: {name: input.name}, on_conflict: update}
        requires: {idempotency: false}
runtime:
  operations: {shop.rename: {routing: round_robin}}
