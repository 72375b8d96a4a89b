# The same, with a mark on the order.
# expect shop.ship/recoverability: disproven
topics:
  orders:
    fields: {order_id: string}
    identity: order_id
  releases:
    fields: {order_id: string}
    identity: order_id
externals:
  carrier: {idempotency: by_key, on_mismatch: replay}
services:
  shop:
    tables:
      orders:
        key: order_id
        columns: {is_shipped: bool}
        initial: absent
    operations:
      store:
        subscribe: orders
        steps:
        - insert: orders
          key: input.order_id
          values: {is_shipped: false}
          on_conflict: ignore
      ship:
        subscribe: releases
        steps:
        - {read: orders, key: input.order_id, as: order}
        - if: not exists(order)
          then:
          - {return: unknown_order}
        - {call: carrier, key: input.order_id}
        - update: orders
          key: input.order_id
          set: {is_shipped: true}
runtime:
  operations:
    shop.store: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.ship: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
