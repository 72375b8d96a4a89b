# expect exit: 0
externals:
  crm: {idempotency: read_only}
  mailer: {idempotency: none}
services:
  accounts:
    operations:
      register:
        request: {fields: {second_email: string}, identity: second_email}
        steps:
          - {call: crm, values: {second_email: input.second_email}, as: found}
          - if: found.customer_id == null
            then: {call: mailer, values: {second_email: input.second_email}}
