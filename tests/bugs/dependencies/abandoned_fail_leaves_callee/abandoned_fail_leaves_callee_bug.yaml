# The caller gives up after a timeout, and the callee stays between its charge and its booking.
# expect shop.fulfil/recoverability: not_proven
# expected failure: A caller that gives up by `fail` with `abandoned` is taken to repeat its request until the callee returns
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key}
  carrier: {idempotency: by_key}
services:
  shop:
    operations:
      fulfil:
        subscribe: orders
        steps:
          - call: shipping.book
            values: {order_id: input.order_id}
            on_timeout: {fail: gave_up, abandoned: true}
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
