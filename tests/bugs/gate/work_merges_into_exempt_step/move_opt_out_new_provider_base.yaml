topics:
  orders: {fields: {id: string, amount: int}, identity: id}
externals:
  psp: {idempotency: by_key}
  psp2: {idempotency: by_key}
  mailer: {idempotency: by_key}
  metrics: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: mailer, key: input.id}
          - {call: psp, key: input.id}
      count:
        subscribe: orders
        requires: {recoverability: false}
        steps:
          - {call: metrics, key: input.id}
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    billing.count: {delivery: at_most_once}
