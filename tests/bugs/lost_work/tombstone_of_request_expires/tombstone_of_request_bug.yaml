# The tombstone of a request expires before the last attempt of the creation.
# expect shop.cancel/recoverability: not_proven
topics:
  paid:
    fields: {order_id: string}
    identity: [order_id]
services:
  shop:
    tables:
      tombstones:
        key: [order_id]
        initial: absent
        retention: 1h
      parcels:
        key: [order_id]
        columns: {is_cancelled: bool}
        initial: absent
    operations:
      create:
        subscribe: paid
        steps:
        - transaction:
          - read: tombstones
            as: found
            key: [input.order_id]
          - if: not exists(found)
            then:
            - insert: parcels
              values: {is_cancelled: false}
              on_conflict: ignore
              key: [input.order_id]
          isolation: serializable
      cancel:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - transaction:
          - insert: tombstones
            on_conflict: ignore
            key: [input.order_id]
          - update: parcels
            set: {is_cancelled: true}
            key: [input.order_id]
          isolation: serializable
runtime:
  operations:
    shop.create: {routing: round_robin, delivery: at_least_once, early_inputs: excluded, retry_window: 4d}
    shop.cancel: {routing: round_robin, retry_window: 10m}
