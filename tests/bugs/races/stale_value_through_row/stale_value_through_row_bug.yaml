# Two entries are computed from the same balance before the worker applies either.
# expect wallet.top_up/race_freedom: not_proven
# expected failure: A lost update is proven race free if the computed value passes through a row
services:
  wallet:
    tables:
      accounts: {key: account_id, columns: {balance: int}, initial: present}
      entries: {key: request_id, columns: {account_id: string, new_balance: int, is_applied: bool}, initial: absent}
    operations:
      top_up:
        request: {fields: {request_id: string, account_id: string, amount: int}, identity: request_id}
        steps:
          - transaction:
              - {read: accounts, key: input.account_id, for_update: true, as: account}
              - {insert: entries, key: input.request_id, values: {account_id: input.account_id, new_balance: account.balance + input.amount, is_applied: false}, on_conflict: ignore}
      apply:
        poll: {table: entries, where: not row.is_applied}
        steps:
          - transaction:
              - {read: entries, key: input.request_id, for_update: true, as: entry}
              - if: not entry.is_applied
                then:
                  - {update: accounts, key: input.account_id, set: {balance: entry.new_balance}}
                  - {update: entries, key: input.request_id, set: {is_applied: true}}
runtime:
  operations:
    wallet.top_up: {routing: round_robin}
    wallet.apply: {routing: round_robin}
