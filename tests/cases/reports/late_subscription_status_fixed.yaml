# The row keeps the time of the event that it holds.
# expect cashier.update/idempotency: proven
# expect cashier.update/race_freedom: proven
# expect cashier.update/recoverability: proven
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
            values: {status: input.status, created: input.created}
            where: row.created < input.created
            on_conflict: update
runtime:
  topics:
    subscription_events: {ordering: none}
  operations:
    cashier.update: {delivery: at_least_once, routing: round_robin}
