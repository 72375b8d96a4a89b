# The callee crashes after its inbox row. The caller retries, gets `ok`, and the carrier is never called.
# expect shop.fulfil/recoverability: not_proven
# expected failure: A caller that can give up needs only an `atomic` callee, which may answer `ok` and do nothing
topics:
  orders: {fields: {order_id: string}, identity: order_id}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    operations:
      fulfil:
        subscribe: orders
        steps:
          - call: shipping.book
            values: {order_id: input.order_id}
            required: true
            on_timeout:
              - {if: expired(), then: {return: gave_up, abandoned: true}}
              - fail: timeout
  shipping:
    tables:
      inbox: {key: order_id, bookkeeping: true, initial: absent}
    operations:
      book:
        request: {fields: {order_id: string}, identity: order_id}
        requires: {recoverability: atomic}
        steps:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_new}
          - {if: is_new, then: {call: carrier, key: input.order_id}}
runtime:
  operations:
    shop.fulfil: {delivery: at_least_once}
