# expect exit: 3
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
externals:
  legacy: {idempotency: none}
services:
  billing:
    operations:
      charge: {subscribe: orders, requires: {idempotency: false, recoverability: false}, steps: [{call: legacy}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
