topics:
  orders: {fields: {id: string}, identity: id}
  pay: {fields: {kind: [late, punctual], id: string}, identity: [id, kind]}
externals:
  psp: {idempotency: by_key}
  geo: {idempotency: read_only, outcomes: [ok, slow]}
services:
  shop:
    operations:
      place: {subscribe: orders, requires: {idempotency: false}, steps: [{call: geo, as: g}, {if: g.outcome == ok, then: {publish: pay, values: {kind: punctual, id: input.id}}}, {if: g.outcome == slow, then: {publish: pay, values: {kind: punctual, id: input.id}}}]}
  billing:
    operations:
      charge: {subscribe: pay, steps: {call: psp, key: [input.id, input.kind]}}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
