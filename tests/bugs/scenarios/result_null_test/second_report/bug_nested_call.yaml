# An unknown customer gets a mail for each retry. The call is inside a lock, and the test follows
# the lock.
# expect accounts.register/idempotency: not_proven
# expected failure: A test of a call's result for `null` is taken to be false if the call has a fault that the handler deals with first
externals:
  crm: {idempotency: read_only}
  mailer: {idempotency: none}
services:
  accounts:
    operations:
      register:
        request: {fields: {email: string}, identity: email}
        steps:
          - lock: signup
            key: input.email
            lifetime: session
            steps:
              - {call: crm, values: {email: input.email}, as: found}
          - if: found.customer_id == null
            then: {call: mailer, values: {email: input.email}}
