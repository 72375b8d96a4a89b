# Faulty: The inbox key is the order, so its second parcel is never shipped.
# expect app.packed/recoverability: not_proven
topics:
  shipments:
    fields: {order_id: string, parcel_id: string}
    identity: [order_id, parcel_id]
  packed_events:
    fields: {order_id: string, parcel_id: string}
    identity: [order_id, parcel_id]
services:
  app:
    tables:
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      packed:
        subscribe: packed_events
        steps:
        - transaction:
          - {insert: inbox, key: input.order_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - publish: shipments
            outbox: events
            values: {order_id: input.order_id, parcel_id: input.parcel_id}
runtime:
  operations:
    app.packed: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    shipments: {ordering: none}
    packed_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
