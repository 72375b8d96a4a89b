# A transient outcome of the check clears the flag that blocks the payment.
# expect app.screen/recoverability: not_proven
topics:
  payments: {fields: {payment_id: string, user_id: string}, identity: payment_id}
externals:
  sanctions: {idempotency: read_only, outcomes: [clear, hit], transient_outcomes: busy}
  bank: {idempotency: by_key}
services:
  app:
    operations:
      screen:
        subscribe: payments
        steps:
          - {call: sanctions, key: input.user_id, as: check}
          - {if: check.outcome == hit, then: {let: {is_blocked: true}}, else: {let: {is_blocked: false}}}
          - {if: not is_blocked, then: {call: bank, key: input.payment_id}}
runtime:
  operations:
    app.screen: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
