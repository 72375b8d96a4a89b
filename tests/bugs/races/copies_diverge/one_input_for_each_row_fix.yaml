# Each shipment has one request, so no two messages set one address.
# expect view.project/race_freedom: proven
topics:
  changed:
    fields: {event_id: string, shipment_id: string, address: string, version: int}
    identity: [event_id]
services:
  app:
    tables:
      shipments:
        key: [shipment_id]
        columns: {address: string, version: int}
        initial: present
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      change:
        request:
          fields: {request_id: string, shipment_id: string, address: string}
          identity: [shipment_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: shipments
            key: input.shipment_id
            set: {address: input.address, version: row.version + 1}
          - {read: shipments, key: input.shipment_id, as: s}
          - publish: changed
            outbox: events
            values: {event_id: input.request_id, shipment_id: input.shipment_id, address: input.address, version: s.version}
  view:
    tables:
      stops:
        key: [shipment_id]
        columns: {address: string, version: int}
        initial: present
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      project:
        subscribe: changed
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: stops
            key: input.shipment_id
            set: {address: input.address, version: input.version}
runtime:
  operations:
    app.change: {routing: round_robin, delivery: at_least_once}
    view.project: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    changed: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
    view: {lock_wait: bounded, connection_loss: possible}
