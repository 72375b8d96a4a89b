# The cancellation makes the later write miss, and the order is counted all the same.
# expect shop.review/race_freedom: not_proven
topics:
  reviews: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [pending, confirmed, cancelled, closed]}, initial: present}
      totals: {key: order_id, columns: {count: int}, initial: present}
      inbox: {key: [operation, message_id], initial: absent, bookkeeping: true}
    operations:
      review:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
        - transaction:
          - {insert: inbox, key: [review, input.order_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {read: orders, key: input.order_id, as: order}
            - if: order.status != cancelled
              then: {publish: reviews, outbox: events, values: {order_id: input.order_id}}
      close:
        subscribe: reviews
        steps:
        - {update: orders, key: input.order_id, where: row.status == confirmed, set: {status: closed}}
      count:
        subscribe: reviews
        steps:
        - transaction:
          - {insert: inbox, key: [count, input.order_id], on_conflict: ignore, as: is_new}
          - if: is_new
            then:
            - {update: totals, key: input.order_id, set: {count: row.count + 1}}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
        - {update: orders, key: input.order_id, where: row.status == confirmed, set: {status: cancelled}}
runtime:
  operations:
    shop.review: {routing: round_robin}
    shop.close: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.count: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.cancel: {routing: round_robin}
