# expect exit: 3
topics:
  orders: {fields: {id: string}, identity: id}
  accepted: {fields: {id: string}, identity: id}
  staged: {fields: {id: string}, identity: id}
  pay: {fields: {kind: [late, punctual], id: string}, identity: [id, kind]}
externals:
  carrier: {idempotency: by_key}
  mail: {idempotency: by_key}
services:
  billing:
    operations:
      charge: {subscribe: pay, steps: [{call: carrier, key: [input.id, input.kind]}]}
  shop:
    operations:
      place: {subscribe: orders, requires: {idempotency: false}, steps: [{if: 'input.id == "x"', then: {let: {k: late}}, else: {if: expired(), then: {let: {k: late}}, else: {let: {k: punctual}}}}, {publish: pay, values: {kind: k, id: input.id}}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    shop.place: {delivery: at_least_once}
