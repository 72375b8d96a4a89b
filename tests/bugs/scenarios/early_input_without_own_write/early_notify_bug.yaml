# A delivery event that precedes its order is acknowledged; the invoice is never published.
# expect shop.bill/recoverability: not_proven
topics:
  orders:
    fields: {order_id: string}
    identity: order_id
  deliveries:
    fields: {order_id: string}
    identity: order_id
  invoices:
    fields: {order_id: string}
    identity: order_id
services:
  shop:
    tables:
      orders: {key: order_id, initial: absent}
    operations:
      store:
        subscribe: orders
        steps:
        - {insert: orders, key: input.order_id, on_conflict: ignore}
      bill:
        subscribe: deliveries
        steps:
        - {read: orders, key: input.order_id, as: order}
        - if: not exists(order)
          then:
          - {return: unknown_order}
        - publish: invoices
          values: {order_id: input.order_id}
runtime:
  operations:
    shop.store: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.bill: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
