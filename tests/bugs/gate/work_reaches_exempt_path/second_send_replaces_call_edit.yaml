# expect exit: 3
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
externals:
  psp: {idempotency: by_key}
  mail: {idempotency: by_key}
services:
  gateway:
    operations:
      pay: {request: {fields: {id: string, amount: int}, identity: id}, steps: [{call: psp, key: fresh(), bookkeeping: true}]}
  proxy:
    operations:
      pay: {request: {fields: {id: string, amount: int}, identity: id}, steps: [{call: gateway.pay, values: {id: input.id, amount: input.amount}}]}
  billing:
    operations:
      charge: {subscribe: orders, steps: [{call: proxy.pay, values: {id: input.id, amount: input.amount}}, {call: proxy.pay, values: {id: input.id, amount: input.amount}}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
