# A second operation publishes the same job before the row exists.
# expect d.ship/recoverability: not_proven
topics:
  jobs: &o {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  e:
    operations:
      release:
        request: *o
        steps: {publish: jobs, values: {order_id: input.order_id}}
  d:
    tables:
      orders: {key: order_id, initial: absent}
    operations:
      place:
        request: *o
        steps:
          - {insert: orders, key: input.order_id, on_conflict: ignore}
          - {publish: jobs, values: {order_id: input.order_id}}
      ship:
        subscribe: jobs
        steps:
          - {read: orders, key: input.order_id, as: k}
          - {if: exists(k), then: {call: carrier, key: input.order_id}}
runtime:
  operations:
    d.ship: {delivery: at_least_once, early_inputs: possible}
