# Two messages share a generated identity, and differ in the receiver's provider key.
# expect mail.send/idempotency: not_proven
topics:
  invites: {fields: {user_id: string, token: string}, identity: user_id}
externals:
  mailer: {idempotency: by_key}
services:
  users:
    operations:
      invite:
        request: {fields: {user_id: string, name: string}, identity: user_id}
        steps:
          - let: {new_id: fresh()}
          - {publish: invites, values: {user_id: new_id, token: input.name}}
          - {publish: invites, values: {user_id: new_id, token: input.user_id}}
        requires: {idempotency: false}
  mail:
    operations:
      send: {subscribe: invites, steps: {call: mailer, key: input.token}}
runtime:
  operations: {mail.send: {delivery: at_least_once}}
