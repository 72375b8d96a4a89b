# An operator resends a payout a month later, when the bank has forgotten its key.
# expected failure: An omitted `retention` means for ever, also if a request resends the work.
# expect payouts.pay/idempotency: not_proven
externals:
  bank: {idempotency: by_key, once_per: step}
services:
  payouts:
    tables:
      payouts: {key: payout_id, columns: {status: [pending, sent]}, initial: absent}
    operations:
      pay:
        request: {fields: {payout_id: string}, identity: payout_id}
        steps:
          - {insert: payouts, key: input.payout_id, values: {status: pending}, on_conflict: ignore}
          - {call: bank, key: input.payout_id}
      resend:
        request: {fields: {payout_id: string}, identity: payout_id}
        steps:
          - {read: payouts, key: input.payout_id, as: payout}
          - {if: exists(payout) and payout.status == pending, then: {call: bank, key: input.payout_id}}
