# A pickup that arrives after its delivery is ignored, with its fee.
# expect app.pickup/recoverability: unknown
topics:
  fees:
    fields: {shipment_id: string}
    identity: [shipment_id]
  pickup_events:
    fields: {shipment_id: string}
    identity: [shipment_id]
  deliver_events:
    fields: {shipment_id: string}
    identity: [shipment_id]
services:
  app:
    tables:
      shipments:
        key: [shipment_id]
        columns:
          status: [booked, moving, delivered]
        initial: {status: booked}
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      pickup:
        subscribe: pickup_events
        steps:
        - transaction:
          - {insert: inbox, key: input.shipment_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: shipments
            key: input.shipment_id
            where: row.status == booked
            set: {status: moving}
            as: won
          - if: won
            then:
            - publish: fees
              outbox: events
              values: {shipment_id: input.shipment_id}
      deliver:
        subscribe: deliver_events
        steps:
        - update: shipments
          key: input.shipment_id
          set: {status: delivered}
runtime:
  operations:
    app.pickup: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.deliver: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: possible}
  topics:
    fees: {ordering: none}
    pickup_events: {ordering: none}
    deliver_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
