# Faulty: After a timeout, another service charges under a key of its own.
# expect app.pay/idempotency: not_proven
topics:
  deferred:
    fields: {payment_id: string}
    identity: [payment_id]
externals:
  psp: {idempotency: by_key}
services:
  app:
    tables: {}
    operations:
      pay:
        request:
          fields: {payment_id: string}
          identity: [payment_id]
        steps:
        - call: psp
          key: input.payment_id
          reconciles: true
          on_timeout:
          - publish: deferred
            values: {payment_id: input.payment_id}
            bookkeeping: true
  recovery:
    tables: {}
    operations:
      charge:
        subscribe: deferred
        steps:
        - call: psp
          key: [retry, input.payment_id]
runtime:
  operations:
    app.pay: {routing: round_robin, delivery: at_least_once}
    recovery.charge: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    deferred: {ordering: none}
  externals:
    psp: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
    recovery: {lock_wait: bounded, connection_loss: possible}
