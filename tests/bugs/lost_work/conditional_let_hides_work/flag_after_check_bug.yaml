# A timeout of the sanctions check releases the payment, unless a local list holds it.
# expect app.screen/recoverability: not_proven
topics:
  payments: {fields: {payment_id: string, payee: string, amount: int}, identity: payment_id}
externals:
  sanctions: {idempotency: read_only, outcomes: [clear, hit]}
  bank: {idempotency: by_key}
services:
  app:
    operations:
      screen:
        subscribe: payments
        steps:
          - {call: sanctions, key: input.payee, on_timeout: [], as: check}
          - if: check.outcome == hit or input.amount > 10000
            then: {let: {is_held: true}}
          - {if: not is_held, then: {call: bank, key: input.payment_id}}
runtime:
  operations:
    app.screen: {delivery: at_least_once}
