# An error of the read of a blocklist releases the payment.
# expect app.screen/recoverability: not_proven
topics:
  payments: {fields: {payment_id: string, user_id: string}, identity: payment_id}
externals:
  bank: {idempotency: by_key}
services:
  app:
    tables:
      blocked: {key: user_id}
    operations:
      screen:
        subscribe: payments
        steps:
          - {read: blocked, key: input.user_id, as: block, on_error: []}
          - {if: not exists(block), then: {call: bank, key: input.payment_id}}
runtime:
  operations:
    app.screen: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
