# A flag that only a timeout sets makes the attempt fail.
# expect app.screen/recoverability: proven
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
          - {call: sanctions, key: input.payee, on_timeout: {let: {is_unanswered: true}}, as: check}
          - {if: is_unanswered, then: {fail: unanswered}}
          - if: check.outcome == hit or input.amount > 10000
            then: {let: {is_held: true}}
          - {if: not is_held, then: {call: bank, key: input.payment_id}}
runtime:
  operations:
    app.screen: {delivery: at_least_once}
