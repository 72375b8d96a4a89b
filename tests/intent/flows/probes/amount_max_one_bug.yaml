# Nothing enforces the limit: three payouts of 1 exceed 2.
# expect daily/invariants: not_proven
externals:
  bank: {idempotency: by_key}
flows:
  daily: {key: account_id, counters: paid, invariant: row.paid <= 2, covers: bank}
services:
  payouts:
    operations:
      pay:
        request: {fields: {payout_id: string, account_id: string, amount: {int: {min: 1, max: 1}}}, identity: payout_id}
        steps:
          - {call: bank, key: input.payout_id, counts: {daily.paid: {key: input.account_id, amount: input.amount}}}
