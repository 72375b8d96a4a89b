# The update admits a payout only while the sum stays within 80, which is below the limit.
# expect daily/invariants: proven
flows:
  daily: {key: account_id, counters: paid, invariant: row.paid <= 100}
services:
  payouts:
    tables:
      accounts: {key: account_id, columns: {total: int}, initial: absent}
    operations:
      pay:
        request: {fields: {payout_id: string, account_id: string, amount: {int: {min: 1, max: 60}}}, identity: payout_id}
        steps:
          - {insert: accounts, key: input.account_id, values: {total: 0}, on_conflict: ignore}
          - update: accounts
            key: input.account_id
            where: row.total + input.amount <= 80
            set: {total: row.total + input.amount}
            counts: {daily.paid: {key: input.account_id, amount: input.amount}}
