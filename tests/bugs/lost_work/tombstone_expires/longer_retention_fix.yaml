# The tombstone outlasts the retries of the message that it stops.
# expect shipping.cancel/recoverability: proven
topics:
  placed:
    fields: {order_id: string}
    identity: [order_id]
  cancelled:
    fields: {order_id: string}
    identity: [order_id]
  shipments:
    fields: {order_id: string}
    identity: [order_id]
services:
  shipping:
    tables:
      tombstones:
        key: [order_id]
        initial: absent
        retention: 30d
      parcels:
        key: [order_id]
        columns: {is_cancelled: bool}
        initial: absent
    operations:
      create:
        subscribe: placed
        steps:
        - isolation: serializable
          transaction:
          - {read: tombstones, key: input.order_id, as: tombstone}
          - if: not exists(tombstone)
            then:
              insert: parcels
              key: input.order_id
              values: {is_cancelled: false}
              on_conflict: ignore
      cancel:
        subscribe: cancelled
        steps:
        - isolation: serializable
          transaction:
          - {insert: tombstones, key: input.order_id, on_conflict: ignore}
          - update: parcels
            key: input.order_id
            set: {is_cancelled: true}
runtime:
  operations:
    shipping.create: {routing: round_robin, delivery: at_least_once, early_inputs: excluded, retry_window: 4d}
    shipping.cancel: {routing: round_robin, delivery: at_least_once, early_inputs: possible, retry_window: 10m}
