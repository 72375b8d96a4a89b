# Nothing enforces the granted 100, which three payouts of 40 exceed.
# expect daily/invariants: not_proven
externals:
  bank: {idempotency: by_key}
flows:
  daily: {key: account_id, counters: [paid, granted], invariant: row.paid <= row.granted, covers: bank}
services:
  payouts:
    tables:
      accounts: {key: account_id, initial: absent}
    operations:
      pay:
        request: {fields: {payout_id: string, account_id: string, amount: {int: {min: 1, max: 40}}}, identity: payout_id}
        steps:
          - insert: accounts
            key: input.account_id
            on_conflict: ignore
            counts: {daily.granted: {key: input.account_id, amount: 100}}
          - {call: bank, key: input.payout_id, counts: {daily.paid: {key: input.account_id, amount: input.amount}}}
