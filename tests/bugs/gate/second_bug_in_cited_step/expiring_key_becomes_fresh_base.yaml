topics:
  orders: {fields: {id: string, amount: int}, identity: id}
externals:
  expiring: {idempotency: by_key, retention: 1h}
services:
  billing:
    operations:
      charge: {subscribe: orders, accept: [{requirement: idempotency, target: expiring, reason: Known.}], steps: [{call: expiring, key: input.id}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
