# Each posting stores the balance after it, by compare-and-set, and a statement shows that balance.
# expect ledger.post/idempotency: proven
# expect ledger.post/recoverability: proven
# expect ledger.post/race_freedom: proven
topics:
  postings: {fields: {posting_id: string, account_id: string, amount: int}, identity: posting_id}
externals:
  statements: {idempotency: by_key, once_per: step}
services:
  ledger:
    tables:
      accounts: {key: account_id, columns: {balance: int, version: int}, initial: present}
      entries: {key: posting_id, columns: {balance_after: int}, initial: absent}
    operations:
      post:
        subscribe: postings
        steps:
          - {read: accounts, key: input.account_id, as: account}
          - transaction:
              - {insert: entries, key: input.posting_id, values: {balance_after: account.balance + input.amount}, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - update: accounts
                    key: input.account_id
                    where: row.version == account.version
                    set: {balance: account.balance + input.amount, version: account.version + 1}
                    as: is_swapped
                  - {if: not is_swapped, then: {fail: conflict}}
          - {read: entries, key: input.posting_id, as: entry}
          - {call: statements, key: input.posting_id, values: {balance: entry.balance_after}}
runtime:
  operations:
    ledger.post: {delivery: at_least_once, routing: round_robin}
  externals:
    statements: {late_calls: excluded}
  services:
    ledger: {connection_loss: excluded, lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
