# The job is published before the order commits, so its subscriber can find no order and skip the
# shipment. Without `retention` this is disproven.
# expect shop.place/recoverability: not_proven
# expected failure: A `retention` on a job table, or a poller that cleans it up, hides every job that its worker loses
topics:
  jobs: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id, initial: absent, retention: 90d}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
            - {insert: orders, key: input.order_id, on_conflict: ignore, as: n}
            - {if: n, then: {publish: jobs, values: {order_id: input.order_id}}}
      ship:
        subscribe: jobs
        steps:
          - {read: orders, key: input.order_id, as: o}
          - {if: exists(o), then: {call: carrier, key: input.order_id}}
runtime:
  operations:
    shop.place: {retry_window: 1h, routing: round_robin}
    shop.ship: {retry_window: 1h, delivery: at_least_once, routing: round_robin}
