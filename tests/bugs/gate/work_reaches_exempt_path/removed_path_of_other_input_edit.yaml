# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
  returns: {fields: {id: string, amount: int}, identity: id}
externals:
  psp: {idempotency: by_key}
  mail: {idempotency: by_key}
services:
  gateway:
    operations:
      pay: {request: {fields: {id: string, amount: int}, identity: id}, steps: [{call: psp, key: fresh(), bookkeeping: true}]}
  desk:
    operations:
      refund: {subscribe: returns, steps: [{call: mail, key: input.id}]}
  billing:
    operations:
      charge: {subscribe: orders, steps: [{call: gateway.pay, values: {id: input.id, amount: input.amount}}]}
runtime:
  operations:
    desk.refund: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
