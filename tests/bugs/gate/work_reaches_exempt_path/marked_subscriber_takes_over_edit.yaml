# expect exit: 3
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
  staged: {fields: {id: string, amount: int}, identity: id}
externals:
  psp: {idempotency: by_key}
  mail: {idempotency: by_key}
services:
  audit:
    operations:
      log: {subscribe: orders, steps: [{call: psp, key: fresh(), bookkeeping: true}]}
  billing:
    operations:
      charge: {subscribe: orders, steps: [{call: mail, key: input.id}]}
runtime:
  operations:
    audit.log: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
