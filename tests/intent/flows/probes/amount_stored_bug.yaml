# Nothing enforces the limit: three payouts of 40 exceed 100.
# expect daily/invariants: not_proven
externals:
  bank: {idempotency: by_key}
flows:
  daily: {key: account_id, counters: paid, invariant: row.paid <= 100, covers: bank}
services:
  payouts:
    tables:
      rates: {key: account_id, columns: {amount: int}, initial: {amount: 40}}
    operations:
      pay:
        request: {fields: {payout_id: string, account_id: string, amount: {int: {min: 1, max: 40}}}, identity: payout_id}
        steps:
          - {read: rates, key: input.account_id, as: rate}
          - {call: bank, key: input.payout_id, counts: {daily.paid: {key: input.account_id, amount: rate.amount}}}
