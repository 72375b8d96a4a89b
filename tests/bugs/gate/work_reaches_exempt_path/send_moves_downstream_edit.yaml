# expect exit: 3
# without rollout: 0
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
  payments: {fields: {id: string, amount: int}, identity: id}
externals:
  psp: {idempotency: by_key}
  psp2: {idempotency: by_key}
  mail: {idempotency: by_key, once_per: step}
services:
  notices:
    operations:
      send: {request: {fields: {id: string, amount: int}, identity: id}, steps: [{call: mail, key: input.id}, {call: psp2, key: input.id, bookkeeping: true}]}
  shop:
    operations:
      place: {subscribe: orders, steps: [{publish: payments, values: {id: input.id, amount: input.amount}}]}
  billing:
    operations:
      charge: {subscribe: payments, steps: [{call: psp, key: input.id}, {call: notices.send, values: {id: input.id, amount: input.amount}}]}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
