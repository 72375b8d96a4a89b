# A timeout of a sanctions check that names only the payment releases that payment.
# expect app.screen/recoverability: not_proven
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
          - {call: sanctions, key: input.payment_id, on_timeout: [], as: check}
          - {if: check.outcome != hit, then: {call: bank, key: input.payment_id}}
runtime:
  operations:
    app.screen: {delivery: at_least_once}
