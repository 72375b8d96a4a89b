topics:
  orders: {fields: {id: string}, identity: id}
  accepted: {fields: {id: string}, identity: id}
  staged: {fields: {id: string}, identity: id}
externals:
  carrier: {idempotency: by_key}
services:
  relay:
    operations:
      forward: {subscribe: staged, steps: [{publish: orders, values: {id: input.id}}, {publish: accepted, values: {id: input.id}, on_error: [{return: dropped, abandoned: true}]}]}
  dispatch:
    operations:
      ship: {subscribe: orders, steps: {call: carrier, key: input.id}}
runtime:
  operations:
    relay.forward: {delivery: at_least_once}
    dispatch.ship: {delivery: at_least_once}
