topics:
  orders: {fields: {id: string}, identity: id}
  pay: {fields: {kind: [late, punctual], id: string}, identity: [id, kind]}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place: {subscribe: orders, requires: {idempotency: false}, steps: [{if: expired(), then: {let: {k: punctual}}, else: {let: {k: punctual}}}, {publish: pay, values: {kind: k, id: input.id}}]}
  billing:
    operations:
      charge: {subscribe: pay, steps: {call: psp, key: [input.id, input.kind]}}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
