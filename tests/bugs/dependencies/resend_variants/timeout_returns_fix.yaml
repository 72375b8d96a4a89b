# A timeout ends the attempt, so the second payment follows only a success.
# expect payouts.pay/idempotency: proven
externals:
  bank: {idempotency: by_key, outcomes: [ok, declined]}
services:
  payouts:
    operations:
      pay:
        request: {fields: {payout_id: string}, identity: payout_id}
        steps:
        - {call: bank, key: input.payout_id, as: answer, on_timeout: {fail: unavailable}}
        - {if: answer.outcome == declined, then: {return: declined}}
        - {call: fees.pay, values: {payout_id: input.payout_id}}
  fees:
    operations:
      pay:
        request: {fields: {payout_id: string}, identity: payout_id}
        steps:
        - {call: bank, key: [fee, input.payout_id]}
