# Correct: remove an item and touch the cart.
# expected failure: a faulty design has the same steps
# expect app.remove/race_freedom: proven
topics:
  removed: {fields: {request_id: string, cart_id: string, sku: string, user_id: string}, identity: request_id}
services:
  app:
    tables:
      items: {key: [cart_id, sku]}
      inbox: {key: id, bookkeeping: true, initial: absent}
    operations:
      remove:
        request: {fields: {request_id: string, cart_id: string, sku: string, user_id: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {delete: items, key: [input.cart_id, input.sku]}
              - {publish: removed, outbox: o, values: {request_id: input.request_id, cart_id: input.cart_id, sku: input.sku, user_id: input.user_id}}
