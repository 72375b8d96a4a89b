# expect exit: 1
# without rollout: 3
topics:
  orders_v2: {fields: {id: string}, identity: id}
  accepted_v2: {fields: {id: string}, identity: id}
externals:
  carrier: {idempotency: by_key}
  risk: {idempotency: by_key}
services:
  relay:
    operations:
      forward: {subscribe: orders_v2, steps: [{call: risk, key: input.id, reconciles: true, on_timeout: [{return: skipped}]}, {publish: accepted_v2, values: {id: input.id}}]}
  dispatch:
    operations:
      ship: {subscribe: accepted_v2, steps: {call: carrier, key: input.id}}
runtime:
  operations:
    relay.forward: {delivery: at_least_once}
    dispatch.ship: {delivery: at_least_once}
