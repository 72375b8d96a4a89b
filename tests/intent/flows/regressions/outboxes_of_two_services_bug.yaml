# A payment overtakes the creation of its order, which waits in the outbox of another service.
# expect sale/invariants: not_proven
topics:
  changes: {fields: {order_id: string, kind: [created, paid]}, identity: [order_id, kind]}
externals:
  carrier: {idempotency: by_key, once_per: order_id}
flows:
  sale: {key: order_id, counters: [placed, shipped], final_state: row.placed == row.shipped}
services:
  orders:
    operations:
      place:
        request: {fields: {order_id: string}, identity: order_id}
        counts: {sale.placed: input.order_id}
        steps:
          - {publish: changes, outbox: events, values: {order_id: input.order_id, kind: created}}
          - {call: billing.pay, values: {order_id: input.order_id}}
  billing:
    operations:
      pay:
        request: {fields: {order_id: string}, identity: order_id}
        steps: {publish: changes, outbox: events, values: {order_id: input.order_id, kind: paid}}
  shipping:
    tables:
      orders: {key: order_id, initial: absent}
    operations:
      apply:
        subscribe: changes
        steps:
          - if: input.kind == created
            then: [{insert: orders, key: input.order_id, on_conflict: ignore}, {return: ok}]
          - {read: orders, key: input.order_id, as: order}
          - if: exists(order)
            then: {call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}
runtime:
  topics:
    changes: {ordering: {key: order_id}, publish_order: preserved}
  operations:
    shipping.apply: {routing: {key: order_id}, pool: workers, after_failure: block, delivery: at_least_once}
    orders.place: {delivery: at_least_once}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
