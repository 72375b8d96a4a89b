# expect exit: 3
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
  payments: {fields: {id: string, amount: int}, identity: id}
externals:
  legacy: {idempotency: none}
  expiring: {idempotency: by_key, retention: 1h}
services:
  shop:
    operations:
      place: {subscribe: orders, steps: [{publish: payments, values: {id: input.id, amount: input.amount}}]}
  billing:
    operations:
      charge: {subscribe: payments, accept: [{requirement: idempotency, target: legacy, reason: Known.}], steps: [{call: legacy}, {call: expiring, key: input.id}]}
runtime:
  operations:
    shop.place: {delivery: at_least_once, retry_window: 2d}
    billing.charge: {delivery: at_least_once, retry_window: 30m}
