# Each order counts its own versions, so two orders both send version 2. The carrier's key lacks the
# order, and the second order is never rebooked.
# expect shipping.rebook/recoverability: not_proven
# expected failure: A version that each row counts for itself passes as a `sequence`, which the receiver takes to be unique over all rows
topics:
  changes: {fields: {order_id: string, version: sequence}, identity: [order_id, version]}
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  orders:
    tables:
      inbox: {key: request_id, bookkeeping: true, initial: absent}
      orders: {key: order_id, columns: {version: int}, initial: {version: 1}}
    operations:
      amend:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {read: orders, key: input.order_id, for_update: true, as: order}
                  - {update: orders, key: input.order_id, set: {version: order.version + 1}}
                  - {publish: changes, outbox: events, values: {order_id: input.order_id, version: order.version + 1}}
  shipping:
    operations:
      rebook:
        subscribe: changes
        steps: {call: carrier, key: input.version, values: {order_id: input.order_id}, required: true}
runtime:
  operations:
    shipping.rebook: {delivery: at_least_once}
