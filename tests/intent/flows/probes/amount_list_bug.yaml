# Nothing enforces the limit: three payouts of 40 exceed 100.
# expect f/invariants: not_proven
externals:
  bank: {idempotency: by_key}
flows:
  f: {key: account_id, counters: paid, invariant: row.paid <= 100, covers: bank}
services:
  payouts:
    operations:
      pay:
        request: {fields: {payout_id: string, account_id: string, amount: [10, 40]}, identity: payout_id}
        steps:
          - {call: bank, key: input.payout_id, counts: {f.paid: {key: input.account_id, amount: input.amount}}}
