# Only the attempt that inserts the order publishes.
# expect billing.charge/idempotency: proven
topics:
  placed: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, retention: 24h}
services:
  orders:
    tables:
      orders: {key: order_id, columns: {status: [placed]}}
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {insert: orders, key: input.order_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {publish: placed, outbox: events, values: {order_id: input.order_id}}}
  billing:
    operations:
      charge:
        subscribe: placed
        steps: {call: psp, key: input.order_id}
runtime:
  operations:
    orders.place: {retry_window: 14d}
    billing.charge: {delivery: at_least_once, retry_window: 1h}
