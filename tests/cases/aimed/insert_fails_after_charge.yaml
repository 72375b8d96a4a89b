# The handler charges, and then fails for ever on a row that exists.
# expect shop.sign_up/recoverability: disproven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      users: {key: email}
    operations:
      sign_up:
        request: {fields: {request_id: string, email: string}, identity: request_id}
        steps:
          - {call: psp, key: input.request_id}
          - {insert: users, key: input.email}
