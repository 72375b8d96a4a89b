# expect exit: 3
# without rollout: 3
topics:
  orders: {fields: {id: string}, identity: id}
  accepted: {fields: {id: string}, identity: id}
externals:
  carrier: {idempotency: by_key}
services:
  gateway:
    operations:
      book: {request: {fields: {id: string}, identity: id}, steps: {call: carrier, key: input.id, bookkeeping: true, on_timeout: []}}
  dispatch:
    operations:
      ship: {subscribe: orders, steps: {call: gateway.book, values: {id: input.id}}}
runtime:
  operations:
    dispatch.ship: {delivery: at_least_once}
