# expect exit: 3
topics:
  orders: {fields: {id: string, n: int}, identity: id}
  pay: {fields: {id: string, n: {int: {min: 1}}}, identity: id}
externals:
  psp: {idempotency: by_key}
  refunds: {idempotency: by_key}
services:
  shop:
    operations:
      place: {subscribe: orders, steps: {publish: pay, values: {id: input.id, n: input.n}}}
  billing:
    tables:
      done: {key: id}
      totals: {key: id, columns: {amount: int}, initial: present}
    operations:
      charge:
        subscribe: pay
        steps:
          - {if: input.n < 1, then: {call: refunds}, else: {call: psp, key: input.id}}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    shop.place: {delivery: at_least_once}
