# expect exit: 3
# without rollout: 3
topics:
  orders: {fields: {id: string}, identity: id}
  accepted: {fields: {id: string}, identity: id}
  staged: {fields: {id: string}, identity: id}
externals:
  carrier: {idempotency: by_key}
  mail: {idempotency: by_key}
services:
  dispatch:
    operations:
      ship: {subscribe: accepted, steps: [{call: carrier, key: input.id}]}
  relay:
    operations:
      forward: {subscribe: staged, steps: [{call: carrier, key: input.id, bookkeeping: true, on_timeout: []}]}
  shop:
    operations:
      place: {subscribe: orders, steps: [{publish: staged, values: {id: input.id}}]}
runtime:
  operations:
    dispatch.ship: {delivery: at_least_once}
    relay.forward: {delivery: at_least_once}
    shop.place: {delivery: at_least_once}
