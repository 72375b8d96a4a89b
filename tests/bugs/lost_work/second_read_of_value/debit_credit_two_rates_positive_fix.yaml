# Correct counterpart of: With positive prices: The debit and the credit each read the fee, in two resumable transactions.
# expect app.settle/recoverability: proven
topics:
  reprice_events:
    fields:
      event_id: string
      lane_id: string
      price:
        int: {min: 1}
      version: sequence
    identity: [event_id]
  settle_events:
    fields: {trip_id: string, lane_id: string, shipper_id: string, carrier_id: string}
    identity: [trip_id]
services:
  app:
    tables:
      tariffs:
        key: [lane_id]
        columns:
          price:
            int: {min: 1}
          version: int
        initial: present
      shippers:
        key: [shipper_id]
        columns: {balance: int}
        initial: present
      carriers:
        key: [carrier_id]
        columns: {balance: int}
        initial: present
      inbox:
        key: [part_0, part_1]
        initial: absent
        bookkeeping: true
    operations:
      reprice:
        subscribe: reprice_events
        steps:
        - update: tariffs
          key: input.lane_id
          where: row.version < input.version
          set: {price: input.price, version: input.version}
      settle:
        subscribe: settle_events
        steps:
        - transaction:
          - insert: inbox
            key: [take, input.trip_id]
            on_conflict: ignore
            as: is_new
          - {read: tariffs, key: input.lane_id, as: first}
          - if: is_new
            then:
            - update: shippers
              key: input.shipper_id
              set: {balance: row.balance - first.price}
          - insert: inbox
            key: [give, input.trip_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: carriers
            key: input.carrier_id
            set: {balance: row.balance + first.price}
runtime:
  operations:
    app.reprice: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.settle: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    reprice_events: {ordering: none}
    settle_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
