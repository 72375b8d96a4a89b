# After a timeout of one adapter, a second pays. One sends a currency literal.
# expect app.pay/idempotency: not_proven
externals:
  bank: {idempotency: by_key}
  backup: {idempotency: by_key}
services:
  a:
    operations:
      pay:
        request: {fields: {payment_id: string, user_id: string, amount: int}, identity: payment_id}
        steps: {call: bank, key: input.payment_id, values: {amount: input.amount, currency: eur}}
  b:
    operations:
      pay:
        request: {fields: {payment_id: string, user_id: string, amount: int}, identity: payment_id}
        steps: {call: backup, key: input.payment_id, values: {amount: input.amount}}
  app:
    operations:
      pay:
        request: {fields: {payment_id: string, user_id: string, amount: int}, identity: payment_id}
        steps:
          - {call: a.pay, values: {payment_id: input.payment_id, user_id: input.user_id, amount: input.amount}, reconciles: true,
             on_timeout: {call: b.pay, values: {payment_id: input.payment_id, user_id: input.user_id, amount: input.amount}}}
runtime:
  operations:
    a.pay: {routing: round_robin}
    b.pay: {routing: round_robin}
    app.pay: {routing: round_robin}
