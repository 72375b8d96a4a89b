# An older message overwrites a newer status, behind a test of another table.
# expect shop.record/race_freedom: not_proven
topics:
  hooks: {fields: {event_id: string, merchant_id: string, order_id: string, status: [paid, failed]}, identity: event_id}
services:
  shop:
    tables:
      inbox: {key: event_id, initial: absent, bookkeeping: true}
      merchants: {key: merchant_id, columns: {is_active: bool}, initial: present}
      orders: {key: order_id, columns: {status: [new, paid, failed]}, initial: {status: new}}
    operations:
      record:
        subscribe: hooks
        steps:
          - {read: merchants, key: input.merchant_id, as: merchant}
          - {if: not merchant.is_active, then: {return: ignored}}
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
              - {if: is_first, then: {update: orders, key: input.order_id, set: {status: input.status}}}
runtime:
  topics:
    hooks: {ordering: none}
  operations:
    shop.record: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
