# The key has the period.
# expect app.renew/recoverability: proven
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
        requires: {idempotency: {key: [subscription_id, period]}}
        steps:
        - call: psp
          key: [input.subscription_id, input.period]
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
