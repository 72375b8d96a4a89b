# A redelivered signup makes a closed customer active again.
# expect onboarding.activate/idempotency: not_proven
# expected failure: Two services that overwrite one key are each proven idempotent
topics:
  signups: {fields: {event_id: string, customer_id: string}, identity: event_id}
  closures: {fields: {event_id: string, customer_id: string}, identity: event_id}
externals:
  crm: {idempotency: overwrite}
services:
  onboarding:
    operations:
      activate:
        subscribe: signups
        steps: {call: crm, key: input.customer_id, values: {status: active}}
  offboarding:
    operations:
      close:
        subscribe: closures
        steps: {call: crm, key: input.customer_id, values: {status: closed}}
runtime:
  operations:
    onboarding.activate: {delivery: at_least_once}
    offboarding.close: {delivery: at_least_once}
