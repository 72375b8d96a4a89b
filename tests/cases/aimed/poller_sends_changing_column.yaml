# A poller's retry sends the same identity with a column that has changed.
# expect mail.send/idempotency: not_proven
topics:
  invites: {fields: {user_id: string, token: string}, identity: user_id}
externals:
  mailer: {idempotency: by_key}
services:
  users:
    tables:
      users: {key: user_id, columns: {name: string, is_sent: bool}}
    operations:
      invite:
        request: {fields: {user_id: string, name: string}, identity: user_id}
        steps:
          - {update: users, key: input.user_id, set: {name: input.name}}
        requires: {idempotency: false}
      relay:
        poll: {table: users, where: not row.is_sent}
        steps:
          - {publish: invites, values: {user_id: input.user_id, token: input.name}}
          - {update: users, key: input.user_id, set: {is_sent: true}}
        requires: {idempotency: false}
  mail:
    operations:
      send: {subscribe: invites, steps: {call: mailer, key: input.token}}
runtime:
  operations: {mail.send: {delivery: at_least_once}}
