# One subscriber handles only payments, and the other only cancellations.
# expect shop.ship/recoverability: proven
topics:
  events: {fields: {event_id: string, order_id: string, kind: [paid, cancelled]}, identity: event_id}
externals:
  carrier: {idempotency: by_key}
services:
  shop:
    tables:
      orders: {key: order_id}
    operations:
      cancel:
        subscribe: events
        steps: {if: input.kind == cancelled, then: {delete: orders, key: input.order_id}}
      ship:
        subscribe: events
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: input.kind == paid and exists(order), then: {call: carrier, key: input.order_id}}
runtime:
  operations:
    shop.cancel: {delivery: at_least_once, early_inputs: excluded}
    shop.ship: {delivery: at_least_once, early_inputs: excluded}
