# The second event of an order fails on the unique key for ever.
# expect shop.record/recoverability: disproven
topics:
  events: {fields: {event_id: string, order_id: string}, identity: event_id}
services:
  shop:
    tables:
      inbox: {key: event_id, bookkeeping: true}
      orders: {key: order_id}
    operations:
      record:
        subscribe: events
        steps:
          - transaction:
              - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {insert: orders, key: input.order_id}}
runtime:
  operations: {shop.record: {delivery: at_least_once}}
