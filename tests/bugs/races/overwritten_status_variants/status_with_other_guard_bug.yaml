# An older failure that arrives last overwrites a success, since the guard excludes only shipped orders.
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
            - if: input.is_active
              then:
              - update: orders
                where: row.status != shipped
                set: {status: paid}
                key: [input.order_id]
              else:
              - update: orders
                where: row.status != shipped
                set: {status: cancelled}
                key: [input.order_id]
runtime:
  operations:
    shop.record: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
  topics:
    hooks: {ordering: none}
