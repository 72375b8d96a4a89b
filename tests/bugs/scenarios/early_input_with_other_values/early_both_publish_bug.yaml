# The peer publishes to the same topic, but not the total.
# expect shop.bill/recoverability: not_proven
topics:
  notices:
    fields: {order_id: string, kind: string, total: int}
    identity: [order_id, kind]
  price_events:
    fields:
      order_id: string
      amount:
        int: {min: 1}
    identity: [order_id]
  bill_events:
    fields: {order_id: string}
    identity: [order_id]
services:
  shop:
    tables:
      orders:
        key: order_id
        columns: {total: int}
        initial: {total: 0}
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      price:
        subscribe: price_events
        steps:
        - transaction:
          - update: orders
            key: input.order_id
            set: {total: input.amount}
          - publish: notices
            outbox: o
            values: {order_id: input.order_id, kind: priced, total: 0}
      bill:
        subscribe: bill_events
        steps:
        - transaction:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then: {return: ok}
          - {read: orders, key: input.order_id, as: o}
          - publish: notices
            outbox: o
            values: {order_id: input.order_id, kind: billed, total: o.total}
runtime:
  operations:
    shop.price: {delivery: at_least_once, early_inputs: excluded}
    shop.bill: {delivery: at_least_once, early_inputs: possible}
