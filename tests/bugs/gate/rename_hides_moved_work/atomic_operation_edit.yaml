# expect exit: 3
topics:
  orders: {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: by_key}
  carrier_v2: {idempotency: by_key}
services:
  shop:
    operations:
      place:
        subscribe: orders
        steps:
          - {call: psp, key: input.id}
      ship: {subscribe: orders, requires: {recoverability: atomic}, steps: {call: carrier_v2, key: input.id, on_timeout: []}}
---
runtime:
  operations:
    shop.place: {delivery: at_least_once}
    shop.ship: {delivery: at_least_once}
