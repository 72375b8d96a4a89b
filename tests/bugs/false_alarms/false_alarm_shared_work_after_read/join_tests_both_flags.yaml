# Each approval upserts its flag, and pays under one key if both are set. That is correct.
# expect app.approve_first/recoverability: proven
externals:
  bank: {idempotency: by_key}
services:
  app:
    tables:
      payments:
        key: [payment_id]
        columns: {first: bool, second: bool}
        initial: absent
    operations:
      approve_first:
        request:
          fields: {payment_id: string}
          identity: [payment_id]
        steps:
        - insert: payments
          key: input.payment_id
          on_conflict: update
          values: {first: true}
        - {read: payments, key: input.payment_id, as: p}
        - if: p.first == true and p.second == true
          then:
          - {call: bank, key: input.payment_id}
      approve_second:
        request:
          fields: {payment_id: string}
          identity: [payment_id]
        steps:
        - insert: payments
          key: input.payment_id
          on_conflict: update
          values: {second: true}
        - {read: payments, key: input.payment_id, as: p}
        - if: p.first == true and p.second == true
          then:
          - {call: bank, key: input.payment_id}
runtime:
  operations:
    app.approve_first: {routing: round_robin, delivery: at_least_once}
    app.approve_second: {routing: round_robin, delivery: at_least_once}
  externals:
    bank: {late_calls: possible}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
