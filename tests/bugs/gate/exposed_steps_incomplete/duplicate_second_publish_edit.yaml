# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {id: string, express: bool}, identity: id}
  pay: {fields: {event_id: string, payment_id: string, id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place:
        subscribe: orders
        steps:
          - if: input.express
            then: {publish: pay, values: {event_id: fresh(), payment_id: fresh(), id: input.id}}
            else: {publish: pay, values: {event_id: fresh(), payment_id: input.id, id: input.id}}
  billing:
    operations:
      charge: {subscribe: pay, steps: {call: psp, key: input.payment_id}}
---
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
