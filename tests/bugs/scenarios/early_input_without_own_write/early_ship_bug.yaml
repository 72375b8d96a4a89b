# A release that precedes its order is acknowledged, and the order is never shipped.
# expect shop.ship/recoverability: not_proven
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
      orders: {key: order_id, initial: absent}
    operations:
      store:
        subscribe: orders
        steps:
        - {insert: orders, key: input.order_id, on_conflict: ignore}
      ship:
        subscribe: releases
        steps:
        - {read: orders, key: input.order_id, as: order}
        - if: not exists(order)
          then:
          - {return: unknown_order}
        - {call: carrier, key: input.order_id}
runtime:
  operations:
    shop.store: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.ship: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
