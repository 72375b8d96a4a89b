# expect shop.record/race_freedom: not_proven
# An older message overwrites the status, behind an inbox with a derived column.
topics:
  hooks: {fields: {event_id: string, order_id: string, status: [paid, failed]}, identity: event_id}
services:
  shop:
    tables:
      inbox:
        key: event_id
        columns: {digest: string}
        unique_indexes: {by_digest: digest}
        initial: absent
        bookkeeping: true
      orders: {key: order_id, columns: {status: [new, paid, failed]}, initial: {status: new}}
    operations:
      record:
        subscribe: hooks
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, values: {digest: "derive(hash, input.event_id)"}, on_conflict: ignore, as: is_first}
              - {if: is_first, then: {update: orders, key: input.order_id, set: {status: input.status}}}
runtime:
  topics:
    hooks: {ordering: none}
  operations:
    shop.record: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
