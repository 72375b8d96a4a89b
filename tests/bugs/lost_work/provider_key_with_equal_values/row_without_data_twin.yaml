# A row without data is keyed by the parcel alone.
# expect labels.print/recoverability: proven
topics:
  parcels:
    fields: {order_id: string, parcel_id: string}
    identity: [order_id, parcel_id]
  split_events:
    fields:
      order_id: string
      parcels: {list_of: unique}
    identity: [order_id]
services:
  app:
    tables:
      labels:
        key: [parcel_id]
        initial: absent
    operations:
      split:
        subscribe: split_events
        steps:
        - for_each: input.parcels
          as: parcel
          steps:
          - publish: parcels
            values: {order_id: input.order_id, parcel_id: parcel}
            required: true
  labels:
    tables:
      labels:
        key: [parcel_id]
        initial: absent
      inbox:
        key: [part_0, part_1]
        initial: absent
        bookkeeping: true
    operations:
      print:
        subscribe: parcels
        steps:
        - transaction:
          - insert: inbox
            key: [input.order_id, input.parcel_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - {insert: labels, key: input.parcel_id, on_conflict: ignore}
runtime:
  operations:
    app.split: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    labels.print: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    parcels: {ordering: none}
    split_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
    labels: {lock_wait: bounded, connection_loss: possible}
