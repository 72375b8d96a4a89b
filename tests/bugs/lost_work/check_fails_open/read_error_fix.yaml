# The model declares that the payment is released after an error.
# expect app.screen/recoverability: proven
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
          - {read: blocked, key: input.user_id, as: block, on_error: [], bookkeeping: true}
          - {if: not exists(block), then: {call: bank, key: input.payment_id}}
runtime:
  operations:
    app.screen: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
