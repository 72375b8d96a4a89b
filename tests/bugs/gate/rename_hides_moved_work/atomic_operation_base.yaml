topics:
  orders: {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
services:
  shop:
    operations:
      place:
        subscribe: orders
        steps:
          - {call: psp, key: input.id}
          - {call: carrier, key: input.id}
---
runtime:
  operations:
    shop.place: {delivery: at_least_once}
