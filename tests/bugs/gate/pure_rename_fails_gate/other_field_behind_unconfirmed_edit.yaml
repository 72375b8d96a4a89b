# expect exit: 3
# The look-up uses another existing field, which is no rename.
externals:
  crm: {idempotency: read_only}
  mailer: {idempotency: none}
services:
  accounts:
    operations:
      register:
        request: {fields: {email: string, name: string}, identity: email}
        steps:
          - {call: crm, values: {email: input.name}, as: found}
          - if: found.customer_id == null
            then: {call: mailer, values: {email: input.email}}
