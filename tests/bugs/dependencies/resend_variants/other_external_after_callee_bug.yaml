# After the timeout of a callee that pays, the caller pays through a second bank.
# expect app.pay/idempotency: not_proven
externals:
  bank: {idempotency: by_key}
  backup: {idempotency: by_key}
services:
  a:
    operations:
      pay:
        request: {fields: {payment_id: string, amount: int}, identity: payment_id}
        steps: {call: bank, key: input.payment_id, values: {amount: input.amount}}
  app:
    operations:
      pay:
        request: {fields: {payment_id: string, amount: int}, identity: payment_id}
        steps:
          - call: a.pay
            values: {payment_id: input.payment_id, amount: input.amount}
            reconciles: true
            on_timeout: {call: backup, key: input.payment_id, values: {amount: input.amount}}
runtime:
  operations:
    a.pay: {routing: round_robin}
    app.pay: {routing: round_robin}
