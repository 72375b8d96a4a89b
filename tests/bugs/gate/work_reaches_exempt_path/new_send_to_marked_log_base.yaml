topics:
  orders: {fields: {id: string, amount: int}, identity: id}
externals:
  psp: {idempotency: by_key}
  psp2: {idempotency: by_key}
  mail: {idempotency: by_key, once_per: step}
services:
  notices:
    operations:
      send: {request: {fields: {id: string, amount: int}, identity: id}, steps: [{call: mail, key: input.id}, {call: psp2, key: input.id, bookkeeping: true}]}
  shop:
    operations:
      place: {subscribe: orders, steps: [{call: psp, key: input.id}]}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
