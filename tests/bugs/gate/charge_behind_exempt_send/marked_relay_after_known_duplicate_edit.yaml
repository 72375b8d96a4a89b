# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {id: string}, identity: id}
  audit: {fields: {event_id: string, id: string}, identity: event_id}
  pay: {fields: {event_id: string, id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place: {subscribe: orders, steps: {publish: audit, values: {event_id: fresh(), id: input.id}}}
  relay:
    operations:
      forward: {subscribe: audit, steps: {publish: pay, bookkeeping: true, values: {event_id: input.event_id, id: input.id}}}
  billing:
    operations:
      charge: {subscribe: pay, steps: {call: psp, key: input.event_id}}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
    relay.forward: {delivery: at_least_once}
