# Nothing enforces the limit: three payouts of 40 exceed 100.
# expect daily/invariants: disproven
externals:
  bank: {idempotency: by_key}
flows:
  daily: {key: account_id, counters: paid, invariant: row.paid <= 100, covers: bank, bounds: {inputs: 3}}
services:
  payouts:
    operations:
      pay:
        request: {fields: {payout_id: string, account_id: string, amount: {int: {min: 1, max: 40}}}, identity: payout_id}
        steps:
          - {call: bank, key: input.payout_id, counts: {daily.paid: {key: input.account_id, amount: input.amount}}}
