# expect exit: 1
# without rollout: 3
topics:
  orders: {fields: {id: string}, identity: id}
  accepted: {fields: {id: string}, identity: id}
externals:
  carrier: {idempotency: by_key}
services:
  relay:
    operations:
      forward: {subscribe: orders, steps: {publish: accepted, values: {id: input.id}}}
  dispatch:
    operations:
      ship: {subscribe: accepted, steps: {call: carrier, key: input.id}}
runtime:
  operations:
    relay.forward: {delivery: best_effort}
    dispatch.ship: {delivery: at_least_once}
