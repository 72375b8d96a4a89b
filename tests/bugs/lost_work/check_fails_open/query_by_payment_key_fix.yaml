# The model declares that the payment is released after a timeout.
# expect app.screen/recoverability: proven
topics:
  payments: {fields: {payment_id: string}, identity: payment_id}
externals:
  sanctions: {idempotency: read_only, outcomes: [clear, hit]}
  bank: {idempotency: by_key}
services:
  app:
    operations:
      screen:
        subscribe: payments
        steps:
          - {call: sanctions, key: input.payment_id, on_timeout: [], reconciles: true, as: check}
          - {if: check.outcome != hit, then: {call: bank, key: input.payment_id}}
runtime:
  operations:
    app.screen: {delivery: at_least_once}
