topics:
  orders: {fields: {id: string}, identity: id}
  accepted: {fields: {id: string}, identity: id}
externals:
  carrier: {idempotency: by_key}
services:
  dispatch:
    operations:
      ship: {subscribe: orders, steps: {call: carrier, key: input.id}}
runtime:
  operations:
    dispatch.ship: {delivery: at_least_once}
