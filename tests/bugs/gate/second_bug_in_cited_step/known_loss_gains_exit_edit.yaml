# expect exit: 3
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
externals:
  psp: {idempotency: by_key}
  rates: {idempotency: read_only}
services:
  billing:
    operations:
      charge: {subscribe: orders, steps: [{call: rates, on_timeout: [{return: ok}]}, {call: psp, key: input.id, on_timeout: []}]}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
