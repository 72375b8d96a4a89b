# expect exit: 3
topics:
  orders: {fields: {id: string}, identity: id}
  pay: {fields: {event_id: string, id: string, kind: [notice, payment]}, identity: event_id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place: {subscribe: orders, requires: {idempotency: false}, steps: {publish: pay, values: {event_id: fresh(), id: input.id, kind: payment}}}
  billing:
    operations:
      charge: {subscribe: pay, steps: {if: input.kind == payment, then: {call: psp, key: input.event_id}}}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
