# expect top_up/invariants: not_proven
# The consumer starts after the inbox row has expired.
topics:
  top_ups: {fields: {id: string, account_id: string}, identity: id}
  dead: {fields: {id: string, account_id: string}, identity: id}
flows:
  top_up: {key: id, counters: credited, invariant: row.credited <= 1}
services:
  wallet:
    tables:
      seen: {key: id, bookkeeping: true, initial: absent, retention: 24h}
      accounts: {key: account_id, columns: {balance: int}, initial: present}
    operations:
      credit:
        subscribe: {topic: top_ups, dead_letters: dead}
        steps: &credit
          - transaction:
              - {insert: seen, key: input.id, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: accounts, key: input.account_id, set: {balance: row.balance + 1}, counts: {top_up.credited: input.id}}}
      repair:
        subscribe: dead
        steps: *credit
runtime:
  operations:
    wallet.credit: {delivery: at_least_once, retry_window: 1h}
    wallet.repair: {delivery: at_least_once, retry_window: 1h, start_delay: 3d}
