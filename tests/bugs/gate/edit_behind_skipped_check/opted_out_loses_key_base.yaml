topics:
  orders: {fields: {id: string, amount: int}, identity: id}
externals:
  psp: {idempotency: by_key}
  legacy: {idempotency: none}
services:
  billing:
    operations:
      charge: {subscribe: orders, requires: {idempotency: false}, steps: [{call: psp, key: input.id}, {call: legacy}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
