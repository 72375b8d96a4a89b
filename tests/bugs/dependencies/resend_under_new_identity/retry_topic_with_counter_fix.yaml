# Correct counterpart of: A timeout republishes the message with attempt + 1, which is in the provider key.
# expect app.pay/idempotency: proven
topics:
  pay_events:
    fields: {payment_id: string, attempt: int}
    identity: [payment_id, attempt]
externals:
  psp: {idempotency: by_key}
services:
  app:
    tables: {}
    operations:
      pay:
        subscribe: pay_events
        steps:
        - call: psp
          key: input.payment_id
          reconciles: true
          on_timeout:
          - publish: pay_events
            values: {payment_id: input.payment_id, attempt: input.attempt + 1}
runtime:
  operations:
    app.pay: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    pay_events: {ordering: none}
  externals:
    psp: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
