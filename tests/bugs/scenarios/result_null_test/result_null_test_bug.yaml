# The search finds no customer, so one is created, without a key: each redelivery may create another.
# expect sales.register/idempotency: not_proven
# expected failure: A test of a call's result for `null` is taken to be false if the call has a fault that the handler deals with first
topics:
  signups: {fields: {email: string}, identity: email}
externals:
  crm_search: {idempotency: read_only, transient_outcomes: unavailable}
  crm: {idempotency: none}
services:
  sales:
    operations:
      register:
        subscribe: signups
        steps:
          - {call: crm_search, values: {email: input.email}, as: found}
          - {if: found.outcome == unavailable, then: {fail: busy}}
          - if: found.customer_id == null
            then: {call: crm, values: {email: input.email}}
runtime:
  operations:
    sales.register: {delivery: at_least_once}
