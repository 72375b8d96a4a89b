# The retry mails the token that the row holds.
# expect accounts.reset/recoverability: proven
externals:
  mailer: {idempotency: by_key, on_mismatch: replay}
services:
  accounts:
    tables:
      resets: {key: request_id, columns: {token: string}, initial: absent}
    operations:
      reset:
        request: {fields: {request_id: string}, identity: request_id}
        steps:
          - let: {token: fresh()}
          - {insert: resets, key: input.request_id, values: {token: token}, on_conflict: ignore}
          - {read: resets, key: input.request_id, as: stored}
          - {call: mailer, key: input.request_id, values: {token: stored.token}}
