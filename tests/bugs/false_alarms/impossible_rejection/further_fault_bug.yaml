# The rejection cannot happen, but a second one can, and the subscriber ignores that too.
# expect assessors.pick_up/recoverability: disproven
topics:
  filed: {fields: {claim: string}, identity: claim}
services:
  claims:
    tables:
      claims: {key: claim, columns: {is_assigned: bool}, initial: absent}
    operations:
      file:
        request: {fields: {claim: string}, identity: claim}
        steps:
          - transaction:
              - {insert: claims, key: input.claim, values: {is_assigned: false}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: filed, outbox: events, values: {claim: input.claim}}}
      assign:
        request: {fields: {claim: string}, identity: claim}
        steps:
          - {if: expired(), then: {return: unstaffed, rejected: true}}
          - {update: claims, key: input.claim, set: {is_assigned: true}, as: is_found}
          - {if: not is_found, then: {return: absent_claim, rejected: true}}
  assessors:
    operations:
      pick_up:
        subscribe: filed
        steps: {call: claims.assign, values: {claim: input.claim}}
runtime:
  operations:
    assessors.pick_up: {delivery: at_least_once, early_inputs: excluded}
    claims.assign: {early_inputs: excluded}
