# expect exit: 1
# expected failure: A table, a topic and an external with one name are one target, so a finding on one hides a new one on another
topics:
  orders: {fields: {order_id: string}, identity: order_id}
  shipments: {fields: {order_id: string}, identity: order_id}
externals:
  mailer: {idempotency: none}
services:
  shop:
    tables:
      done: {key: order_id, initial: absent}
      shipments: {key: order_id, initial: absent}
    operations:
      place:
        subscribe: orders
        accept: {requirement: recoverability, target: shop.shipments, reason: a lost row of the reporting table is harmless}
        steps:
          - transaction:
            - {insert: done, key: input.order_id, on_conflict: ignore, as: first}
          - if: first
            then:
              - {publish: shipments, values: {order_id: input.order_id}}
              - {insert: shipments, key: input.order_id, on_conflict: ignore}
runtime:
  operations:
    shop.place: {delivery: at_least_once}
