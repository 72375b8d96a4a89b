# Each half sets its flag only once, and publishes in the same transaction.
# expect shop.pay/idempotency: proven
topics:
  paid: {fields: {order_id: string}, identity: order_id}
  packed: {fields: {order_id: string}, identity: order_id}
  ready: {fields: {event_id: string, order_id: string}, identity: event_id}
services:
  shop:
    tables:
      parts: {key: order_id, columns: {is_paid: bool, is_packed: bool}, initial: {is_paid: false, is_packed: false}}
    operations:
      pay:
        subscribe: paid
        steps:
          - transaction:
              - {update: parts, key: input.order_id, where: not row.is_paid, set: {is_paid: true}, as: is_new}
              - {read: parts, key: input.order_id, as: part}
              - {if: is_new and part.is_packed, then: {publish: ready, outbox: events, values: {event_id: fresh(), order_id: input.order_id}}}
      pack:
        subscribe: packed
        steps:
          - transaction:
              - {update: parts, key: input.order_id, where: not row.is_packed, set: {is_packed: true}, as: is_new}
              - {read: parts, key: input.order_id, as: part}
              - {if: is_new and part.is_paid, then: {publish: ready, outbox: events, values: {event_id: fresh(), order_id: input.order_id}}}
runtime:
  operations:
    shop.pay: {delivery: at_least_once, early_inputs: excluded}
    shop.pack: {delivery: at_least_once, early_inputs: excluded}
