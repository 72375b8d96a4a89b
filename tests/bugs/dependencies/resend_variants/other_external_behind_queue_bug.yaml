# After a timeout, a queued fallback pays through a second bank, under another name for the amount.
# expect app.pay/idempotency: not_proven
topics:
  fallbacks: {fields: {payment_id: string, amount: int}, identity: payment_id}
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
            on_timeout: {publish: fallbacks, values: {payment_id: input.payment_id, amount: input.amount}}
      fallback:
        subscribe: fallbacks
        steps: {call: backup, key: input.payment_id, values: {cents: input.amount}}
runtime:
  operations:
    app.pay: {routing: round_robin}
    app.fallback: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
