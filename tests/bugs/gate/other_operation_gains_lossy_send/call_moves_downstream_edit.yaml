# expect exit: 3
topics:
  orders: {fields: {id: string}, identity: id}
  accepted: {fields: {id: string}, identity: id}
  staged: {fields: {id: string}, identity: id}
externals:
  carrier: {idempotency: by_key}
  mail: {idempotency: by_key}
services:
  gateway:
    operations:
      book: {request: {fields: {id: string}, identity: id}, steps: [{call: carrier, key: input.id, bookkeeping: true, on_timeout: []}]}
  dispatch:
    operations:
      ship: {subscribe: orders, steps: [{publish: accepted, values: {id: input.id}}]}
  notify:
    operations:
      send: {subscribe: accepted, steps: [{call: mail, key: input.id}, {call: gateway.book, values: {id: input.id}}]}
runtime:
  operations:
    dispatch.ship: {delivery: at_least_once}
    notify.send: {delivery: at_least_once}
