# The booking of a paid order is retried until it returns. That of an unpaid order may time out.
# The callee claims the order before the work, so the paid order can be lost.
# expect shop.fulfil/recoverability: not_proven
# expected failure: A caller that can give up needs only an `atomic` callee, which may answer `ok` and do nothing
topics:
  orders: {fields: {order_id: string, is_paid: bool}, identity: order_id}
  bookings: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    operations:
      fulfil:
        subscribe: orders
        steps:
          - if: input.is_paid
            then: {call: shipping.book, values: {order_id: input.order_id}}
            else: {call: shipping.book, values: {order_id: input.order_id}, on_timeout: [], reconciles: true}
  shipping:
    tables:
      claims: {key: order_id, bookkeeping: true, initial: absent}
    operations:
      book:
        request: {fields: {order_id: string}, identity: order_id}
        requires: {recoverability: atomic}
        steps:
          - {insert: claims, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: {return: ok}}
          - {publish: bookings, values: {order_id: input.order_id}}
runtime:
  operations:
    shop.fulfil: {delivery: at_least_once}
