# expect exit: 3
# expected failure: Renaming fields hides a change of the idempotency key or of the identity
topics:
  orders: {fields: {eventId: string, orderId: string}, identity: eventId}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        requires: {idempotency: {key: eventId}}
        steps:
          - {call: psp, key: input.eventId}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
