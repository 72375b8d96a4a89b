# Each operation has its own mark.
# expect shop.ship/recoverability: proven
topics:
  orders:
    fields: {event_id: string, order_id: string}
    identity: event_id
services:
  shop:
    tables:
      inbox:
        key: [handler, event_id]
        columns: {processed_at: string}
        initial: absent
      invoices: {key: event_id, initial: absent}
      shipments: {key: event_id, initial: absent}
    operations:
      invoice:
        subscribe: orders
        steps:
        - transaction:
          - insert: inbox
            key: ['''orders''', input.event_id]
            values: {processed_at: fresh()}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - {insert: invoices, key: input.event_id}
      ship:
        subscribe: orders
        steps:
        - transaction:
          - insert: inbox
            key: ['''ship''', input.event_id]
            values: {processed_at: fresh()}
            on_conflict: ignore
            as: is_new
          - if: is_new
            then:
            - {insert: shipments, key: input.event_id}
runtime:
  operations:
    shop.invoice: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.ship: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
