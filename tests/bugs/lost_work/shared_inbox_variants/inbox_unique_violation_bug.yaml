# Shared inbox, detected by catching the unique violation.
# expect shop.ship/recoverability: not_proven
topics:
  orders:
    fields: {event_id: string, order_id: string}
    identity: event_id
services:
  shop:
    tables:
      inbox:
        key: [handler, event_id]
        initial: absent
        bookkeeping: true
      invoices: {key: event_id, initial: absent}
      shipments: {key: event_id, initial: absent}
    operations:
      invoice:
        subscribe: orders
        steps:
        - transaction:
          - insert: inbox
            key: ['''orders''', input.event_id]
          - {insert: invoices, key: input.event_id}
          on_error:
          - read: inbox
            key: ['''orders''', input.event_id]
            as: seen
          - if: not exists(seen)
            then:
            - {fail: retry}
      ship:
        subscribe: orders
        steps:
        - transaction:
          - insert: inbox
            key: ['''orders''', input.event_id]
          - {insert: shipments, key: input.event_id}
          on_error:
          - read: inbox
            key: ['''orders''', input.event_id]
            as: seen
          - if: not exists(seen)
            then:
            - {fail: retry}
runtime:
  operations:
    shop.invoice: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    shop.ship: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
