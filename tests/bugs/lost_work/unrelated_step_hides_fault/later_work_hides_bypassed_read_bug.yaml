# An error of the blocklist's read releases the payment. An audit follows every answer.
# expect app.screen/recoverability: not_proven
topics:
  payments: {fields: {payment_id: string, user_id: string}, identity: payment_id}
externals:
  bank: {idempotency: by_key, once_per: payment_id}
  audit: {idempotency: by_key, once_per: payment_id}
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
          - {call: audit, key: input.payment_id}
runtime:
  operations:
    app.screen: {delivery: at_least_once}
