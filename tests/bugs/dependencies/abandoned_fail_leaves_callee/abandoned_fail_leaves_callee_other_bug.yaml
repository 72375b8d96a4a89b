# The one allowed try crashes between the charge and the booking, and the retry gives up.
# expect shop.fulfil/recoverability: not_proven
# expected failure: A caller that gives up by `fail` with `abandoned` is taken to repeat its request until the callee returns
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      tries: {key: order_id, columns: {count: int}, initial: {count: 0}, bookkeeping: true}
    operations:
      fulfil:
        subscribe: orders
        steps:
          - {update: tries, key: input.order_id, where: row.count < 1, set: {count: row.count + 1}, as: may_try}
          - {if: not may_try, then: {return: given_up, abandoned: true}}
          - {call: shipping.book, values: {order_id: input.order_id}}
  shipping:
    operations:
      book:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - {call: psp, key: input.order_id}
          - {call: carrier, key: input.order_id}
runtime:
  operations:
    shop.fulfil: {delivery: at_least_once}
