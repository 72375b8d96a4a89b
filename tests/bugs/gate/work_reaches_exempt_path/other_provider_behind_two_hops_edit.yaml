# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
  payments: {fields: {id: string, amount: int}, identity: id}
  staged: {fields: {id: string, amount: int}, identity: id}
externals:
  psp: {idempotency: by_key}
  psp2: {idempotency: by_key}
services:
  gateway:
    operations:
      pay: {request: {fields: {id: string, amount: int}, identity: id}, steps: [{call: psp2, key: fresh(), bookkeeping: true}]}
  proxy:
    operations:
      pay: {subscribe: staged, steps: [{call: gateway.pay, values: {id: input.id, amount: input.amount}}]}
  billing:
    operations:
      charge: {subscribe: payments, steps: [{call: psp, key: input.id}]}
  shop:
    operations:
      place: {subscribe: orders, steps: [{publish: staged, values: {id: input.id, amount: input.amount}}]}
runtime:
  operations:
    proxy.pay: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
    shop.place: {delivery: at_least_once}
