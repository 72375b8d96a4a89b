# Each half inserts its row, and publishes under its own event if both rows exist.
# expect shop.pay/idempotency: not_proven
topics:
  paid: {fields: {event_id: string, order_id: string}, identity: event_id}
  packed: {fields: {event_id: string, order_id: string}, identity: event_id}
  ready: {fields: {event_id: string, order_id: string}, identity: event_id}
services:
  shop:
    tables:
      parts: {key: [order_id, part], initial: absent}
    operations:
      pay:
        subscribe: paid
        steps:
          - {insert: parts, key: [input.order_id, payment], on_conflict: ignore}
          - {read: parts, prefix: input.order_id, as: parts}
          - {if: parts.count == 2, then: {publish: ready, values: {event_id: input.event_id, order_id: input.order_id}}}
      pack:
        subscribe: packed
        steps:
          - {insert: parts, key: [input.order_id, parcel], on_conflict: ignore}
          - {read: parts, prefix: input.order_id, as: parts}
          - {if: parts.count == 2, then: {publish: ready, values: {event_id: input.event_id, order_id: input.order_id}}}
runtime:
  operations:
    shop.pay: {delivery: at_least_once, early_inputs: excluded}
    shop.pack: {delivery: at_least_once, early_inputs: excluded}
