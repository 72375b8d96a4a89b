# A delivery overtakes the pickup, whose fee is a job that a poller publishes.
# expect app.pickup/recoverability: not_proven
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
      earlier_0:
        key: job_number
        columns: {shipment_id: string, is_relayed: bool}
        initial: absent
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
            - insert: earlier_0
              key: fresh()
              values: {shipment_id: input.shipment_id, is_relayed: false}
      deliver:
        subscribe: deliver_events
        steps:
        - update: shipments
          key: input.shipment_id
          set: {status: delivered}
      relay_earlier_0:
        poll: {table: earlier_0, where: not row.is_relayed}
        steps:
        - publish: fees
          values: {shipment_id: input.shipment_id}
        - update: earlier_0
          key: input.job_number
          set: {is_relayed: true}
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
