# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {id: string, amount: int}, identity: id}
externals:
  psp: {idempotency: by_key}
services:
  billing:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, key: [input.id, note], values: {text: billing}}
          - {call: psp, key: [input.id, freight], values: {amount: input.amount}}
  customs:
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, key: [input.id, note], values: {text: customs}}
          - {call: psp, key: [input.id, freight], values: {amount: 7}}
---
runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    customs.charge: {delivery: at_least_once}
