# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {id: string}, identity: id}
  accepted: {fields: {id: string}, identity: id}
externals:
  carrier: {idempotency: by_key}
services:
  dispatch:
    operations:
      ship: {subscribe: accepted, steps: {call: carrier, key: input.id}}
  relay:
    operations:
      forward: {subscribe: orders, steps: {publish: accepted, values: {id: input.id}, bookkeeping: true, on_error: []}}
runtime:
  operations:
    relay.forward: {delivery: at_least_once}
    dispatch.ship: {delivery: at_least_once}
