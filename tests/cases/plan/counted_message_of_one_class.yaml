# The orders of one customer are declared to be one.
# expect shop.order/recoverability: proven
topics:
  visits: {fields: {customer_id: string}, identity: customer_id}
services:
  loyalty:
    tables:
      inbox: {key: customer_id, initial: absent, bookkeeping: true}
      points: {key: customer_id, columns: {total: int}, initial: present}
    operations:
      award:
        subscribe: visits
        steps:
          transaction:
            - {insert: inbox, key: input.customer_id, on_conflict: ignore, as: is_new}
            - {if: is_new, then: {update: points, key: input.customer_id, set: {total: row.total + 1}}}
  shop:
    operations:
      order:
        request: {fields: {order_id: string, customer_id: string}, identity: order_id}
        steps: {publish: visits, values: {customer_id: input.customer_id}}
        requires: {idempotency: {key: customer_id}}
