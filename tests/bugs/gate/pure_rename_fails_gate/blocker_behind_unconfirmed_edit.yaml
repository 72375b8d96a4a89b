# expect exit: 0
externals:
  crm: {idempotency: read_only}
  mailer: {idempotency: none}
  psp: {idempotency: none}
services:
  users:
    operations:
      register:
        request: {fields: {email: string}, identity: email}
        steps:
          - {call: crm, values: {email: input.email}, as: found}
          - if: found.customer_id == null
            then: {call: mailer, values: {email: input.email}}
  web:
    operations:
      sign_up:
        request: {fields: {email: string}, identity: email}
        steps: {call: users.register, values: {email: input.email}}
