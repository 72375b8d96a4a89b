# The handler of a timeout pays through a second bank, and the first call has `reconciles`.
# expect app.pay/idempotency: not_proven
externals:
  bank: {idempotency: by_key}
  backup: {idempotency: by_key}
services:
  app:
    operations:
      pay:
        request: {fields: {payment_id: string, amount: int}, identity: payment_id}
        steps:
          - call: bank
            key: input.payment_id
            values: {amount: input.amount}
            reconciles: true
            on_timeout: {call: backup, key: input.payment_id, values: {amount: input.amount}}
runtime:
  operations:
    app.pay: {routing: round_robin}
