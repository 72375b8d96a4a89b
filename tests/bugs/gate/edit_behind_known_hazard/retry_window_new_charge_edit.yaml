# expect exit: 3
topics:
  orders: {fields: {id: string}, identity: id}
  pay: {fields: {id: string}, identity: id}
externals:
  mailer: {idempotency: by_key, retention: 24h}
  psp: {idempotency: by_key, retention: 24h}
services:
  shop:
    operations:
      place: {subscribe: orders, steps: {publish: pay, values: {id: input.id}}}
  billing:
    operations:
      charge:
        subscribe: pay
        steps:
          - {call: mailer, key: input.id}
          - {call: psp, key: input.id}
runtime:
  operations:
    billing.charge: {retry_window: 1h}
    shop.place: {retry_window: 7d}
---
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
