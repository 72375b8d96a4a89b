# One endpoint issues a code, and redeems it when it comes back.
# expect users.login/idempotency: not_proven
externals:
  bank: {idempotency: none}
services:
  users:
    tables:
      codes: {key: [user_id], columns: {code: string}, initial: absent, bookkeeping: true}
    operations:
      login:
        request: {fields: {request_id: string, user_id: string, code: string}, identity: request_id}
        steps:
          - {insert: codes, key: input.user_id, values: {code: fresh()}, on_conflict: ignore}
          - {read: codes, key: input.user_id, as: stored}
          - {if: stored.code == input.code, then: {call: bank}}
