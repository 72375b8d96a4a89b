# Correct counterpart of: The renewal key lacks the period.
# expect app.renew/recoverability: proven
topics:
  renew_events:
    fields: {subscription_id: string, period: string}
    identity: [subscription_id, period]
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
          key: [input.subscription_id, input.period]
          values: {subscription: input.subscription_id}
runtime:
  operations:
    app.renew: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    renew_events: {ordering: none}
  externals:
    psp: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
