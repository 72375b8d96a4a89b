# Faulty: A fixed monthly fee is keyed by the subscription, and each period is recorded as paid.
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
      paid:
        key: [subscription_id, period]
        columns: {charge_id: string}
        initial: absent
    operations:
      renew:
        subscribe: renew_events
        steps:
        - call: psp
          key: input.subscription_id
          values: {amount: 999}
          as: c
        - insert: paid
          key: [input.subscription_id, input.period]
          values: {charge_id: c.id}
          on_conflict: ignore
runtime:
  operations:
    app.renew: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    renew_events: {ordering: none}
  externals:
    psp: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
