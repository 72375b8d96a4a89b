# One member handles the renames of a user, one at a time.
# expect shop.rename/race_freedom: proven
services:
  shop:
    tables:
      users: {key: user_id, columns: {name: string}, initial: present}
    operations:
      rename:
        request: {fields: {request_id: string, user_id: string, name: string}, identity: request_id}
        steps:
          - {update: users, key: input.user_id, set: {name: input.name}}
          - {call: search.put, values: {request_id: input.request_id, user_id: input.user_id, name: input.name}}
        requires: {idempotency: false}
  search:
    tables:
      documents: {key: user_id, columns: {name: string}}
      inbox: {key: request_id, bookkeeping: true}
    operations:
      put:
        request: {fields: {request_id: string, user_id: string, name: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: documents, key: input.user_id, values: {name: input.name}, on_conflict: update}}
runtime:
  operations: {shop.rename: {pool: shards, routing: {key: user_id}}, search.put: {late_calls: excluded}}
  pools: {shards: {concurrency: 1, handoff: exclusive}}
