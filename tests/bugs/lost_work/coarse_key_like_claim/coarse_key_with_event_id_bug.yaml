# A renewal is identified by `event_id`, and charged under the key of the subscription.
# expect app.renew/recoverability: not_proven
topics:
  renew_events:
    fields: {event_id: string, subscription_id: string, period: string}
    identity: [event_id]
externals:
  psp: {idempotency: by_key}
services:
  app:
    tables: {}
    operations:
      renew:
        subscribe: renew_events
        steps:
        - call: psp
          key: input.subscription_id
          values: {amount: 999}
runtime:
  operations:
    app.renew: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    renew_events: {ordering: none}
  externals:
    psp: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
