# The corrected twin of through_adapter_bug.yaml.
# expect onboarding.activate/idempotency: proven
topics:
  signups:
    fields: {event_id: string, customer_id: string}
    identity: [event_id]
  closures:
    fields: {event_id: string, customer_id: string}
    identity: [event_id]
externals:
  crm: {idempotency: overwrite}
services:
  onboarding:
    operations:
      activate:
        subscribe: signups
        steps:
        - call: adapter.put
          values: {request_id: input.event_id, record_id: input.customer_id}
  adapter:
    operations:
      put:
        request:
          fields: {request_id: string, record_id: string}
          identity: [request_id]
        steps:
        - call: crm
          key: [status, input.record_id]
          values: {status: active}
  offboarding:
    operations:
      close:
        subscribe: closures
        steps:
        - call: crm
          key: [closure, input.customer_id]
          values: {status: closed}
runtime:
  operations:
    onboarding.activate: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    adapter.put: {routing: round_robin}
    offboarding.close: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
