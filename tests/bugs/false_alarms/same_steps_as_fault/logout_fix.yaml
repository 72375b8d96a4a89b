# Correct: delete the session, and revoke the token at the provider.
# expected failure: a faulty design has the same steps
# expect app.logout/race_freedom: proven
externals:
  audit: {idempotency: by_key}
services:
  app:
    tables:
      sessions: {key: session_id}
    operations:
      logout:
        request: {fields: {request_id: string, session_id: string}, identity: request_id}
        steps:
          - {delete: sessions, key: input.session_id}
          - {call: audit, key: input.request_id, values: {session_id: input.session_id}}
