# expect exit: 0
externals:
  crm: {idempotency: read_only}
  emails: {idempotency: none}
services:
  accounts:
    operations:
      register:
        request: {fields: {email: string}, identity: email}
        steps:
          - {call: crm, values: {email: input.email}, as: found}
          - if: found.customer_id == null
            then: {call: emails, values: {email: input.email}}
