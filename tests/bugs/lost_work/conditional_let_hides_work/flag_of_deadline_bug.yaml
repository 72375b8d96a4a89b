# A timeout of the sanctions check releases the payment, unless a deadline has passed.
# expect app.screen/recoverability: not_proven
topics:
  payments: {fields: {payment_id: string, payee: string, is_test: bool}, identity: payment_id}
externals:
  sanctions: {idempotency: read_only, outcomes: [clear, hit]}
  bank: {idempotency: by_key}
services:
  app:
    operations:
      screen:
        subscribe: payments
        steps:
          - {if: expired(), then: {let: {is_late: true}}}
          - {call: sanctions, key: input.payee, on_timeout: [], as: check}
          - {if: check.outcome == hit, then: {return: blocked}}
          - {if: not is_late, then: {call: bank, key: input.payment_id}}
runtime:
  operations:
    app.screen: {delivery: at_least_once}
