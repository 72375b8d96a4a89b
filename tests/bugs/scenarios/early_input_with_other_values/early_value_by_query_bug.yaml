# A query of another service returns the total before it is set.
# expect billing.bill/recoverability: not_proven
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
        - update: orders
          key: input.order_id
          set: {total: input.amount}
      get:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - {read: orders, key: input.order_id, as: o}
        - return: ok
          values: {total: o.total}
  billing:
    tables: {}
    operations:
      bill:
        subscribe: bill_events
        steps:
        - call: shop.get
          values: {order_id: input.order_id}
          as: o
        - call: psp
          key: input.order_id
          values: {total: o.total}
runtime:
  operations:
    shop.price: {delivery: at_least_once, early_inputs: excluded}
    billing.bill: {delivery: at_least_once, early_inputs: possible}
