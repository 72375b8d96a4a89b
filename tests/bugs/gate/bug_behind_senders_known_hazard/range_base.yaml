topics:
  orders: {fields: {id: string, token: {optional: string}, n: int}, identity: id}
  pay: {fields: {id: string, token: string, n: {int: {min: 1}}}, identity: id}
externals:
  psp: {idempotency: by_key}
  mailer: {idempotency: by_key}
services:
  shop:
    operations:
      place: {subscribe: orders, steps: {publish: pay, values: {id: input.id, token: input.id, n: input.n}}}
  billing:
    operations:
      charge:
        subscribe: pay
        steps:
          - {if: input.n > 5, then: {call: mailer, key: input.id}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    shop.place: {delivery: at_least_once}
