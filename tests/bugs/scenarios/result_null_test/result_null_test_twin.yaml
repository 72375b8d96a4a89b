# The same, without the transient outcome. The verdict is unknown, as documented.
# expect sales.register/idempotency: not_proven
# expected failure: A test of a call's result for `null` is taken to be false if the call has a fault that the handler deals with first
topics:
  signups: {fields: {email: string}, identity: email}
externals:
  crm_search: {idempotency: read_only}
  crm: {idempotency: none}
services:
  sales:
    operations:
      register:
        subscribe: signups
        steps:
          - {call: crm_search, values: {email: input.email}, as: found}
          - if: found.customer_id == null
            then: {call: crm, values: {email: input.email}}
runtime:
  operations:
    sales.register: {delivery: at_least_once}
