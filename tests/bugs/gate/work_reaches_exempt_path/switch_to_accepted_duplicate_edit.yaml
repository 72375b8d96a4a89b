# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
  payments: {fields: {id: string, amount: int}, identity: id}
  staged: {fields: {id: string, amount: int}, identity: id}
externals:
  psp: {idempotency: by_key}
  legacy: {idempotency: none}
services:
  old:
    operations:
      charge: {subscribe: staged, accept: [{requirement: idempotency, target: legacy, reason: Known.}], steps: [{call: legacy}]}
  billing:
    operations:
      charge: {subscribe: payments, steps: [{call: psp, key: input.id}]}
  shop:
    operations:
      place: {subscribe: orders, steps: [{publish: staged, values: {id: input.id, amount: input.amount}}]}
runtime:
  operations:
    old.charge: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
    shop.place: {delivery: at_least_once}
