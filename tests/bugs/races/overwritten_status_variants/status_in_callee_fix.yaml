# Corrects this bug: An older failure that arrives last overwrites a success, in a callee.
# expect shop.record/race_freedom: proven
# expect front.record/race_freedom: proven
topics:
  hooks:
    fields:
      event_id: string
      order_id: string
      is_active: bool
      status: [paid, cancelled]
    identity: [event_id]
services:
  front:
    operations:
      record:
        subscribe: hooks
        steps:
        - call: shop.record
          values: {event_id: input.event_id, order_id: input.order_id, is_active: input.is_active, status: input.status}
  shop:
    tables:
      inbox:
        key: [event_id]
        initial: absent
        bookkeeping: true
      orders:
        key: [order_id]
        columns:
          status: [new, paid, shipped, cancelled]
        initial: {status: new}
    operations:
      record:
        request:
          fields:
            event_id: string
            order_id: string
            is_active: bool
            status: [paid, cancelled]
          identity: [event_id]
        steps:
        - transaction:
          - insert: inbox
            on_conflict: ignore
            as: is_first
            key: [input.event_id]
          - if: is_first
            then:
            - if: input.is_active
              then:
              - update: orders
                set: {status: paid}
                key: [input.order_id]
              else:
              - update: orders
                where: row.status == new
                set: {status: cancelled}
                key: [input.order_id]
runtime:
  operations:
    front.record: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    shop.record: {routing: round_robin, early_inputs: possible}
  topics:
    hooks: {ordering: none}
