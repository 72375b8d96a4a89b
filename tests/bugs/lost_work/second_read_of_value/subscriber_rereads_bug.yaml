# A subscriber records the current total as the charged one.
# expect shop.pay/recoverability: not_proven
topics:
  price_events:
    fields:
      order_id: string
      amount:
        int: {min: 1}
    identity: [order_id]
  record_events:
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
        initial: present
      ledger:
        key: order_id
        columns: {amount: int}
        initial: absent
    operations:
      price:
        subscribe: price_events
        steps:
        - update: orders
          key: input.order_id
          set: {total: input.amount}
      pay:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - {read: orders, key: input.order_id, as: o}
        - call: psp
          key: input.order_id
          values: {total: o.total}
        - publish: record_events
          values: {order_id: input.order_id}
      record:
        subscribe: record_events
        steps:
        - {read: orders, key: input.order_id, as: o}
        - insert: ledger
          key: input.order_id
          values: {amount: o.total}
          on_conflict: ignore
runtime:
  operations:
    shop.price: {delivery: at_least_once, early_inputs: excluded}
    shop.record: {delivery: at_least_once, early_inputs: excluded}
