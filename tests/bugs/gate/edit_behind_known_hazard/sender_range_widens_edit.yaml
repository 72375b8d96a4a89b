# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {id: string, n: {int: {min: 1, max: 9}}}, identity: id}
  pay: {fields: {id: string, n: {int: {min: 1, max: 5}}}, identity: id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      place: {subscribe: orders, steps: {publish: pay, values: {id: input.id, n: input.n - 1}}}
  billing:
    operations:
      charge: {subscribe: pay, steps: {if: input.n < 1, then: {call: psp}, else: {call: psp, key: input.id}}}
---
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
