# The first payout can be 60 and each later one 30, so the third exceeds 100.
# expect daily/invariants: not_proven
flows:
  daily: {key: account_id, counters: paid, invariant: row.paid <= 100}
services:
  payouts:
    tables:
      payouts: {key: payout_id, initial: absent}
      accounts: {key: account_id, initial: absent}
    operations:
      pay:
        request: {fields: {payout_id: string, account_id: string, amount: {int: {min: 1, max: 60}}}, identity: payout_id}
        steps:
          - transaction:
              - {insert: accounts, key: input.account_id, on_conflict: ignore, as: is_first}
              - if: is_first or input.amount <= 30
                then:
                  insert: payouts
                  key: input.payout_id
                  on_conflict: ignore
                  counts: {daily.paid: {key: input.account_id, amount: input.amount}}
