# expect exit: 3
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge: {subscribe: orders, accept: [{requirement: recoverability, target: psp, reason: Known.}], steps: [{if: not expired(), then: [{call: psp, key: input.id, on_timeout: []}]}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
