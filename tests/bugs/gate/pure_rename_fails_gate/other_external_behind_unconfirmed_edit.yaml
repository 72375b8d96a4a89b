# expect exit: 3
externals:
  crm: {idempotency: read_only}
  mailer: {idempotency: none, once_per: step}
  psp: {idempotency: none, once_per: step}
services:
  accounts:
    operations:
      register:
        request: {fields: {email: string}, identity: email}
        steps:
          - {call: crm, values: {email: input.email}, as: found}
          - if: found.customer_id == null
            then: {call: psp, values: {email: input.email}}
