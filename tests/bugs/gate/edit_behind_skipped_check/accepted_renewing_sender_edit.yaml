# expect exit: 3
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
  payments: {fields: {id: string, amount: int}, identity: id}
externals:
  psp: {idempotency: by_key}
  rates: {idempotency: read_only}
services:
  shop:
    operations:
      place: {subscribe: orders, accept: [{requirement: idempotency, target: payments, reason: Known.}], steps: [{publish: payments, values: {id: fresh(), amount: input.amount}}]}
  billing:
    operations:
      charge: {subscribe: payments, steps: [{call: psp, key: input.id}]}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
