# One payout can be 60 and each other one 1, so the 42nd exceeds 100.
# expect daily/invariants: not_proven
externals:
  bank: {idempotency: by_key}
flows:
  daily: {key: account_id, counters: paid, invariant: row.paid <= 100, covers: bank}
services:
  payouts:
    tables:
      accounts: {key: account_id, initial: absent}
    operations:
      pay:
        request: {fields: {payout_id: string, account_id: string, amount: {int: {min: 1, max: 60}}}, identity: payout_id}
        steps:
          - {insert: accounts, key: input.account_id, on_conflict: ignore, as: is_first}
          - {if: not is_first and input.amount > 1, then: {return: refused}}
          - {call: bank, key: input.payout_id, counts: {daily.paid: {key: input.account_id, amount: input.amount}}}
