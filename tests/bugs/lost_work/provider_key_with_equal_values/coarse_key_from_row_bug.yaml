# Faulty: The provider key is the mandate, which is read from the subscription.
# expect app.renew/recoverability: not_proven
topics:
  renew_events:
    fields: {subscription_id: string, period: string}
    identity: [subscription_id, period]
externals:
  psp: {idempotency: by_key}
services:
  app:
    tables:
      subscriptions:
        key: [subscription_id]
        columns: {mandate: string}
        initial: present
    operations:
      renew:
        subscribe: renew_events
        steps:
        - {read: subscriptions, key: input.subscription_id, as: s}
        - call: psp
          key: s.mandate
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
