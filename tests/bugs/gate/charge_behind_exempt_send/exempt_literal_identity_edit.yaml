# expect exit: 3
topics:
  orders: {fields: {id: string}, identity: id}
  audit: {fields: {event_id: string, id: string}, identity: event_id}
  pay: {fields: {kind: [late, punctual], id: string}, identity: [id, kind]}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place: {subscribe: orders, requires: {idempotency: false}, steps: {if: expired(), then: {publish: pay, values: {kind: late, id: input.id}}, else: {publish: pay, values: {kind: punctual, id: input.id}}}}
  billing:
    operations:
      charge: {subscribe: pay, steps: {call: psp, key: [input.id, input.kind]}}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
