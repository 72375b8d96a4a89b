# expect exit: 1
# without rollout: 3
topics:
  orders_v2: {fields: {id: string}, identity: id}
  accepted_v2: {fields: {id: string}, identity: id}
externals:
  carrier: {idempotency: by_key}
services:
  dispatch:
    operations:
      ship: {subscribe: accepted_v2, steps: {call: carrier, key: input.id}}
  relay:
    operations:
      forward: {subscribe: orders_v2, requires: {recoverability: atomic}, steps: {publish: accepted_v2, values: {id: input.id}, on_error: []}}
runtime:
  operations:
    relay.forward: {delivery: at_least_once}
    dispatch.ship: {delivery: at_least_once}
