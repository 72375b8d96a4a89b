# The base can lose an optional notice to the carrier. The edit swallows the errors of the read that
# guards the booking, so one database error loses the shipment.
# expect exit: 3
topics:
  paid_orders: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key, once_per: step}
services:
  dispatch:
    tables:
      orders: {key: order_id, columns: {mode: [freight, pickup]}, initial: present}
      notices: {key: order_id, initial: absent, bookkeeping: true}
    operations:
      book:
        subscribe: paid_orders
        steps:
          - {insert: notices, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: is_new, then: {call: carrier, key: [notice, input.order_id]}}
          - {read: orders, key: input.order_id, as: order, on_error: []}
          - if: order.mode == freight
            then: {call: carrier, key: [booking, input.order_id]}
runtime:
  operations:
    dispatch.book: {delivery: at_least_once}
