# An older failure that arrives last overwrites a success, with the status as a field.
# expect shop.record/race_freedom: not_proven
topics:
  hooks:
    fields:
      event_id: string
      order_id: string
      is_active: bool
      status: [paid, cancelled]
    identity: [event_id]
services:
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
        subscribe: hooks
        steps:
        - transaction:
          - insert: inbox
            on_conflict: ignore
            as: is_first
            key: [input.event_id]
          - if: is_first
            then:
            - update: orders
              set: {status: input.status}
              key: [input.order_id]
runtime:
  operations:
    shop.record: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  topics:
    hooks: {ordering: none}
