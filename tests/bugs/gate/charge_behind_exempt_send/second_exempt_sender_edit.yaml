# expect exit: 3
topics:
  orders: {fields: {id: string}, identity: id}
  audit: {fields: {event_id: string, id: string}, identity: event_id}
  pay: {fields: {event_id: string, id: string}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place: {subscribe: orders, requires: {idempotency: false}, steps: {publish: pay, values: {event_id: fresh(), id: input.id}}}
  portal:
    operations:
      tip: {request: {fields: {id: string}, identity: id}, requires: {idempotency: false}, steps: {publish: pay, values: {event_id: fresh(), id: input.id}}}
  billing:
    operations:
      charge: {subscribe: pay, steps: {call: psp, key: input.event_id}}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
    portal.tip: {delivery: at_most_once}
