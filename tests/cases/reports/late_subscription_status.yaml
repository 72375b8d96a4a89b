# A late webhook overwrites the newer status of a subscription.
# expect cashier.update/idempotency: disproven
topics:
  subscription_events:
    fields: {event_id: string, subscription_id: string, created: sequence, status: [incomplete, active]}
    identity: event_id
services:
  cashier:
    tables:
      subscriptions: {key: subscription_id, columns: {status: [incomplete, active], created: int}}
    operations:
      update:
        subscribe: subscription_events
        steps:
          - insert: subscriptions
            key: input.subscription_id
            values: {status: input.status}
            on_conflict: update
runtime:
  topics:
    subscription_events: {ordering: none}
  operations:
    cashier.update: {delivery: at_least_once, routing: round_robin}
