# The peer calls the same provider, but not with the total.
# expect shop.bill/recoverability: not_proven
topics:
  price_events:
    fields:
      order_id: string
      amount:
        int: {min: 1}
    identity: [order_id]
  bill_events:
    fields: {order_id: string}
    identity: [order_id]
externals:
  psp: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders:
        key: order_id
        columns: {total: int}
        initial: {total: 0}
    operations:
      price:
        subscribe: price_events
        steps:
        - call: psp
          key: [auth, input.order_id]
        - update: orders
          key: input.order_id
          set: {total: input.amount}
      bill:
        subscribe: bill_events
        steps:
        - {read: orders, key: input.order_id, as: o}
        - call: psp
          key: input.order_id
          values: {total: o.total}
runtime:
  operations:
    shop.price: {delivery: at_least_once, early_inputs: excluded}
    shop.bill: {delivery: at_least_once, early_inputs: possible}
