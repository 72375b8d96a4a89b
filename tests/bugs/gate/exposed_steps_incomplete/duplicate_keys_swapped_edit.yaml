# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {id: string}, identity: id}
  pay: {fields: {event_id: string, id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place: {subscribe: orders, steps: {publish: pay, values: {event_id: fresh(), id: input.id}}}
  billing:
    operations:
      charge:
        subscribe: pay
        steps:
          - {call: psp, key: [input.id, note], values: {text: received}}
          - {call: psp, key: [input.event_id, charge], values: {amount: 100}}
---
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
