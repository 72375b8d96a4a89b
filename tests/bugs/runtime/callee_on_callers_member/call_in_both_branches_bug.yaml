# Both branches call the own member, one under a renamed key.
# expect invalid
externals:
  psp: {idempotency: by_key}
services:
  shop:
    operations:
      checkout:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - let: {order: input.order_id}
          - if: input.order_id == 'test'
            then: {call: shop.charge, values: {order_id: order}}
            else: {call: shop.charge, values: {order_id: input.order_id}}
      charge:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {call: psp, key: input.order_id, required: true}
runtime:
  operations:
    shop.checkout: {pool: actors, routing: {key: order_id}}
    shop.charge: {pool: actors, routing: {key: order_id}}
  pools:
    actors: {concurrency: 1, handoff: exclusive}
