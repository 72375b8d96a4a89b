# Each approval commits its flag, reads the other, and pays and notifies under one key. That is correct.
# expect app.approve_first/recoverability: proven
externals:
  notices: {idempotency: by_key}
  bank: {idempotency: by_key}
services:
  app:
    tables:
      payments:
        key: [payment_id]
        columns: {first: bool, second: bool}
        initial: {first: false, second: false}
    operations:
      approve_first:
        request:
          fields: {payment_id: string}
          identity: [payment_id]
        steps:
        - update: payments
          key: input.payment_id
          set: {first: true}
        - {read: payments, key: input.payment_id, as: p}
        - if: p.second
          then:
          - {call: bank, key: input.payment_id}
          - {call: notices, key: input.payment_id}
      approve_second:
        request:
          fields: {payment_id: string}
          identity: [payment_id]
        steps:
        - update: payments
          key: input.payment_id
          set: {second: true}
        - {read: payments, key: input.payment_id, as: p}
        - if: p.first
          then:
          - {call: bank, key: input.payment_id}
          - {call: notices, key: input.payment_id}
runtime:
  operations:
    app.approve_first: {routing: round_robin, delivery: at_least_once}
    app.approve_second: {routing: round_robin, delivery: at_least_once}
  externals:
    bank: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
