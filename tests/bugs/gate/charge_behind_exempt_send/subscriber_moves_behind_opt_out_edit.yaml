# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {event_id: string, id: string}, identity: event_id}
  notices: {fields: {event_id: string, id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      notify:
        subscribe: orders
        requires: {idempotency: false}
        steps: {publish: notices, values: {event_id: fresh(), id: input.id}}
  billing:
    operations:
      charge: {subscribe: notices, steps: {call: psp, key: input.event_id}}
---
runtime:
  operations:
    shop.notify: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
