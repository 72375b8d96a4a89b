# The inbox is keyed by customer and version, but each order counts its own versions. A customer's
# second order is taken for a duplicate.
# expect shipping.rebook/recoverability: not_proven
# expected failure: A version that each row counts for itself passes as a `sequence`, which the receiver takes to be unique over all rows
topics:
  changes: {fields: {order_id: string, customer_id: string, version: sequence}, identity: [order_id, version]}
  labels: {fields: {order_id: string, version: int}, identity: [order_id, version]}
services:
  orders:
    tables:
      inbox: {key: request_id, bookkeeping: true, initial: absent}
      orders: {key: order_id, columns: {version: int, customer_id: string}, initial: {version: 1}}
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
                  - publish: changes
                    outbox: events
                    values: {order_id: input.order_id, customer_id: order.customer_id, version: order.version + 1}
  shipping:
    tables:
      seen: {key: [customer_id, version], bookkeeping: true, initial: absent}
    operations:
      rebook:
        subscribe: changes
        steps:
          - transaction:
              - {insert: seen, key: [input.customer_id, input.version], on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {publish: labels, outbox: events, values: {order_id: input.order_id, version: input.version}, required: true}
runtime:
  operations:
    shipping.rebook: {delivery: at_least_once}
