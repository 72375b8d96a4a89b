# The control for: `once_per` names a field that identifies only its message.
# expect psp/once_per: disproven
topics:
  delivered:
    fields: {event_id: {namespace: messages}, order_id: string}
    identity: event_id
externals:
  psp: {idempotency: by_key, once_per: order_id}
services:
  billing:
    operations:
      charge:
        subscribe: delivered
        steps:
          - {call: psp, key: input.event_id}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
