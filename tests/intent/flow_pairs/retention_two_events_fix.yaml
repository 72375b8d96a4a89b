# Two order events, days apart, each publish a charge command with the order as identity; keys last 24h. The fix publishes once, from a claim.
# expect psp/once_per: proven
topics:
  order_events: {fields: {event_id: {namespace: messages}, order_id: string}, identity: event_id}
  charges: {fields: {order_id: string}, identity: order_id}
externals:
  psp: {idempotency: by_key, once_per: order_id, retention: 24h}
services:
  orders:
    tables:
      claims: {key: order_id, initial: absent}
    operations:
      forward:
        subscribe: order_events
        steps:
          - transaction:
              - {insert: claims, key: input.order_id, on_conflict: ignore, as: claimed}
              - if: claimed
                then: [{publish: charges, outbox: events, values: {order_id: input.order_id}}]
  billing:
    operations:
      pay: {subscribe: charges, steps: [{call: psp, key: input.order_id}]}
runtime:
  operations:
    orders.forward: {delivery: at_least_once}
    billing.pay: {delivery: at_least_once, retry_window: 1h}
